"""Idempotent producers whose retry after an unknown outcome can store a record twice."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from confluent_kafka import Producer

from lib.acceptance import Cluster, require, wait_until
from lib.apache_kafka import KafkaCluster
from lib.faults import Fault
from lib.kafkajs_producer import KafkaJsProducer
from lib.scenario import IS_CONTROL

TOPIC = "events"
PARTITION_COUNT = 4
PRODUCER_COUNT = 8
DAY_MS = 86_400_000


def produce_records(bootstrap: str, producer_index: int, stop_event: Event) -> None:
    config = {"bootstrap.servers": bootstrap, "enable.idempotence": True, "log_level": 0}
    producer = Producer(config)
    index = 0
    while not stop_event.wait(0.01):
        index += 1
        is_invalid = not IS_CONTROL and index % (80 + 40 * producer_index) == 3
        producer.produce(
            TOPIC,
            f"{producer_index}:{index}",
            partition=index % PARTITION_COUNT,
            timestamp=int(time.time() * 1000) + (DAY_MS if is_invalid else 0),
        )
        producer.poll(0)
    producer.flush(30)


def describe_duplicates(cluster: Cluster, region: str, topics: list[str]) -> str | None:
    duplicate_count = 0
    for topic in topics:
        copy_counts = Counter(cluster.consume_lines(region, topic))
        require(copy_counts, f"read nothing from topic {topic}")
        duplicate_count += sum(count > 1 for count in copy_counts.values())
    return f"{duplicate_count} records are stored twice" if duplicate_count else None


def find_renumbered_duplicates(cluster: Cluster, inject_fault: Fault) -> str | None:
    """Runs librdkafka producers. A few timestamps are a day ahead, except with --control."""
    if isinstance(cluster, KafkaCluster):
        cluster.move_delay_to_replication()
    limit = "message.timestamp.after.max.ms=3600000"
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT, "--set", limit)
    bootstrap = cluster.get_region("a")["bootstrap"]
    stop_event = Event()
    with ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        futures = [
            executor.submit(produce_records, bootstrap, index, stop_event)
            for index in range(PRODUCER_COUNT)
        ]
        try:
            time.sleep(2)
            inject_fault(cluster)
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    return describe_duplicates(cluster, "b", [TOPIC])


def find_repartitioned_duplicates(cluster: Cluster, *faults: Fault) -> str | None:
    """Runs KafkaJS producers that await each send. Records have a key only with --control.

    Each fault gets new topics and producers, so that they are spread over both brokers.
    """
    if isinstance(cluster, KafkaCluster):
        cluster.move_delay_to_replication()
    topics = []
    for fault_index, inject_fault in enumerate(faults):
        new_topics = [f"scans-{fault_index}-{index}" for index in range(6)]
        produce_during_fault(cluster, new_topics, inject_fault)
        topics += new_topics
    return describe_duplicates(cluster, "a", topics)


def produce_during_fault(cluster: Cluster, topics: list[str], inject_fault: Fault) -> None:
    for topic in topics:
        cluster.run_command("topic", "create", topic, "--partitions", 7)
    producers = [KafkaJsProducer(cluster, topic, True, 1, has_keys=IS_CONTROL) for topic in topics]
    wait_until(lambda: all(producer.has_sent() for producer in producers), 30, "sends complete")
    inject_fault(cluster)
    for producer in producers:
        producer.stop_and_read_sends()
