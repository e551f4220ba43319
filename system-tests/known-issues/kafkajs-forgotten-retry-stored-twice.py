"""A batch that KafkaJS retries with a later sequence must be stored once, however late that is.

These are the requests of two overlapping sends, of which the first was stored and got an error.
Before its retry, other producers reuse sequences for 4,096 batches. With --control they do not.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.acceptance import Cluster, require, wait_until
from lib.apache_kafka import KafkaCluster
from lib.kafka_wire import Connection, encode_batch
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
THREAD_COUNT = 64
# Each reuse concerns two batches.
REUSE_COUNT = 0 if IS_CONTROL else 2_048


def reuse_sequence(connection: Connection, stored_value: bytes, sent_value: bytes) -> int:
    producer_id = connection.init_producer_id()
    for value in stored_value, sent_value:
        batch = encode_batch([value], producer_id=producer_id, sequence=0)
        require(connection.produce_batch(TOPIC, batch).error_code == 0, f"{value!r} was refused")
    return producer_id


def find_violation(cluster: Cluster) -> str | None:
    bootstrap = cluster.get_region("a")["bootstrap"]
    connection = Connection(bootstrap)
    if isinstance(cluster, KafkaCluster):
        cluster.create_topic_on_first_broker(TOPIC)
        wait_until(lambda: connection.init_producer_id() >= 0, 30, "a producer id")
    else:
        connection.create_topic(TOPIC)
    producer_id = reuse_sequence(connection, b"first", b"second")

    def run_other_producers(_: int) -> None:
        other = Connection(bootstrap)
        for _ in range(REUSE_COUNT // THREAD_COUNT):
            reuse_sequence(other, b"stored", b"sent")

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(run_other_producers, range(THREAD_COUNT)))
    connection.produce_batch(TOPIC, encode_batch([b"first"], producer_id=producer_id, sequence=1))
    stored = [value for value in cluster.consume_lines("a", TOPIC) if value in ("first", "second")]
    return None if stored == ["first", "second"] else f"the partition holds {stored}"


run_scenario(find_violation, "--brokers-per-region", 1)
