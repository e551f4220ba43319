"""The producer and the consumers of the scripts that read in a gap."""

import os
import threading
import time
from collections.abc import Iterable

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, require

TOPIC = "scans"
RECORD_BYTES = 1000


def produce_records(cluster: Cluster, partition_count: int, count_per_partition: int) -> None:
    errors: list[object] = []
    producer = Producer(
        {
            "bootstrap.servers": cluster.get_region("a")["bootstrap"],
            "batch.size": 16384,
            "linger.ms": 50,
            "delivery.report.only.error": True,
            "on_delivery": lambda error, _: errors.append(error),
        }
    )
    for partition in range(partition_count):
        for _ in range(count_per_partition):
            producer.produce(TOPIC, os.urandom(RECORD_BYTES), partition=partition)
        while len(producer) > 20_000:
            producer.poll(0.01)
    require(producer.flush(60) == 0 and not errors, f"sends failed: {errors[:1]}")


def consume_records(
    bootstrap: str,
    partitions: Iterable[int],
    delivery_times: list[float],
    stop_event: threading.Event,
) -> None:
    consumer = Consumer(
        {
            "bootstrap.servers": bootstrap,
            "group.id": "unused",
            "enable.auto.commit": False,
            "log_level": 0,
        }
    )
    consumer.assign([TopicPartition(TOPIC, partition, 0) for partition in partitions])
    while not stop_event.is_set():
        message = consumer.poll(0.2)
        if message is not None and not message.error():
            delivery_times.append(time.monotonic())
    consumer.close()
