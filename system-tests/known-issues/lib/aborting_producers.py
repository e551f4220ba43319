"""librdkafka producers that have committed once, and abort a transaction during a fault."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException, Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL

PRODUCER_COUNT = 10


def create_producer(bootstrap: str, transactional_id: str) -> Producer:
    producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": transactional_id})
    producer.init_transactions(60)
    producer.list_topics("events", 30)
    producer.begin_transaction()
    producer.produce("events", b"committed")
    producer.commit_transaction(30)
    producer.begin_transaction()
    if IS_CONTROL:
        producer.produce("events", b"aborted")
        require(producer.flush(30) == 0, "the record is not acknowledged")
    return producer


def abort_transaction(producer: Producer, delay_s: float) -> str | None:
    """Returns the name of a fatal error."""
    producer.produce("events", b"aborted")
    time.sleep(delay_s)
    try:
        producer.abort_transaction(90)
    except KafkaException as error:
        require(error.args[0].fatal(), f"the abort has failed with {error}")
        return str(error.args[0].name())
    return None


def find_fatal_errors(
    cluster: Cluster,
    start_fault: Callable[[], object],
    end_fault: Callable[[], object],
    abort_delays_s: Iterable[float],
) -> str | None:
    """Each producer sends a record after start_fault, and aborts it while end_fault runs."""
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    bootstrap = cluster.get_region("a")["bootstrap"]
    producers = [create_producer(bootstrap, f"job-{index}") for index in range(PRODUCER_COUNT)]
    start_fault()
    with ThreadPoolExecutor(PRODUCER_COUNT) as pool:
        results = pool.map(abort_transaction, producers, abort_delays_s)
        end_fault()
        errors = [error for error in results if error]
    if not errors:
        return None
    return (
        f"{len(errors)} of {PRODUCER_COUNT} aborts have failed with the fatal error {set(errors)}"
    )
