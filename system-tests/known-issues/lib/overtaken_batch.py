"""Makes a batch of idempotent librdkafka overtake its predecessor in a partition without state.

Producers continue in a recreated topic, in partitions whose gateway has changed. The thread that
handles the old gateway's refusal can then stall in the log callback.
"""

import time
from collections.abc import Callable
from typing import NamedTuple

from confluent_kafka import Producer

from lib.acceptance import Cluster, require, wait_until
from lib.librdkafka_producer import LibrdkafkaProducer

TOPIC = "events"
PARTITION_COUNT = 32
PRODUCER_COUNT = 10
MAX_STALL_S = 5


def list_partitions(address: str, gateway_id: int) -> list[int]:
    metadata = Producer({"bootstrap.servers": address, "log_level": 2}).list_topics(TOPIC, 30)
    partitions = metadata.topics[TOPIC].partitions.values()
    return [partition.id for partition in partitions if partition.leader == gateway_id]


def wait_for_partition_count(address: str, expected_count: int) -> None:
    wait_until(
        lambda: len(list_partitions(address, 1)) == expected_count,
        90,
        f"broker 1 is the gateway of {expected_count} partitions",
    )


class Outcome(NamedTuple):
    """`false_values` were reported as delivered, and are missing or have another offset."""

    report_count: int
    false_values: list[str]
    fatal_count: int


def is_late_refusal(log_text: bytes) -> bool:
    """Returns whether a former gateway's thread is about to requeue the new topic's first batch."""
    return b"BaseSeq 1)" in log_text and log_text.endswith(b"[NOT LEADER]")


def produce_to_recreated_topic(
    cluster: Cluster, create_log_callback: Callable[[], Callable[[bytes], None]]
) -> Outcome:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    address = cluster.get_region("a")["brokers"][1]["address"]
    wait_for_partition_count(address, PARTITION_COUNT // 2)
    cluster.run_command("local", "kill-node", 1, "--hold")
    wait_for_partition_count(address, 0)
    producers = [
        LibrdkafkaProducer(address, TOPIC, create_log_callback()) for _ in range(PRODUCER_COUNT)
    ]
    for producer in producers:
        for partition in range(PARTITION_COUNT):
            producer.send_record(partition, "deleted")
        producer.flush_records()
        producer.offsets_by_value.clear()
    cluster.run_command("topic", "delete", TOPIC)
    cluster.run_command("local", "start-node", 1)
    cluster.wait_until_in_sync(60)
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    wait_for_partition_count(address, PARTITION_COUNT // 2)
    moved_partitions, fixed_partitions = list_partitions(address, 1), list_partitions(address, 2)
    offsets_by_value: dict[str, int] = {}
    fatal_count = 0
    for index, producer in enumerate(producers):
        for step in range(100):
            for partition in [fixed_partitions[step % len(fixed_partitions)], *moved_partitions]:
                producer.send_record(partition, f"{index}:{partition}:{step}")
            time.sleep(0.02)
        producer.flush_records()
        offsets_by_value |= producer.offsets_by_value
        fatal_count += producer.has_fatal_error()
        producer.close()
    lines = {line for region in "ab" for line in cluster.consume_lines(region, TOPIC, "%s %o")}
    require(lines, f"read nothing from topic {TOPIC}")
    false_values = [
        value for value, offset in offsets_by_value.items() if f"{value} {offset}" not in lines
    ]
    return Outcome(len(offsets_by_value), false_values, fatal_count)
