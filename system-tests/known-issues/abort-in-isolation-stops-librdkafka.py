"""A librdkafka producer must be able to abort a transaction that has started in its region's isolation.

It has committed before. With --control the isolation starts after the transaction's first record.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException, Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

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


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    bootstrap = cluster.get_region("a")["bootstrap"]
    producers = [create_producer(bootstrap, f"job-{index}") for index in range(PRODUCER_COUNT)]
    cluster.run_command("local", "isolate", "a")
    with ThreadPoolExecutor(PRODUCER_COUNT) as pool:
        results = pool.map(abort_transaction, producers, range(1, PRODUCER_COUNT + 1))
        time.sleep(15)
        cluster.run_command("local", "heal")
        errors = [error for error in results if error]
    if not errors:
        return None
    return (
        f"{len(errors)} of {PRODUCER_COUNT} aborts have failed with the fatal error {set(errors)}"
    )


run_scenario(find_violation, "--brokers-per-region", 1)
