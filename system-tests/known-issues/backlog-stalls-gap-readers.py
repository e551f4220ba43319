#!/usr/bin/python3 -B
"""Consumers in a returned region must advance every 15 s while its producers drain a backlog.

The backlog leaves region c, and the consumers' records enter it. All clients have librdkafka's
default batch size. With --control region c has no backlog.
"""

import os
import threading
import time

from confluent_kafka import Producer

from lib.acceptance import Cluster, require
from lib.gap_readers import TOPIC, consume_records
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 12
RECORD_BYTES = 10_000
HISTORY_COUNT = 15_000
BACKLOG_COUNT = 50_000
LINK_MBIT = 60
DURATION_S = 50
MAX_WAIT_S = 15


def create_producer(cluster: Cluster, region: str, topic: str) -> Producer:
    bootstrap = cluster.get_region(region)["bootstrap"]
    producer = Producer({"bootstrap.servers": bootstrap, "log_level": 0})
    producer.produce(topic, b"first", partition=0)
    require(producer.flush(30) == 0, "the first record is not acknowledged")
    return producer


def enqueue_records(producer: Producer, topic: str, count: int) -> None:
    for index in range(count):
        producer.produce(topic, os.urandom(RECORD_BYTES), partition=index % PARTITION_COUNT)


def produce_live_records(producer: Producer, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.01):
        producer.produce("live", os.urandom(RECORD_BYTES))
        producer.poll(0)


def find_violation(cluster: Cluster) -> str | None:
    for topic in (TOPIC, "backlog", "live"):
        cluster.run_command("topic", "create", topic, "--partitions", PARTITION_COUNT)
    bootstrap = cluster.get_region("c")["bootstrap"]
    stop_event = threading.Event()
    for region in "ab":
        arguments = (create_producer(cluster, region, "live"), stop_event)
        threading.Thread(target=produce_live_records, args=arguments, daemon=True).start()
    history_producer = create_producer(cluster, "a", TOPIC)
    backlog_producer = create_producer(cluster, "c", "backlog")

    cluster.run_command("local", "isolate", "c")
    time.sleep(2)
    enqueue_records(backlog_producer, "backlog", 0 if IS_CONTROL else BACKLOG_COUNT)
    enqueue_records(history_producer, TOPIC, HISTORY_COUNT)
    require(history_producer.flush(90) == 0, "the history is not acknowledged")
    cluster.run_command("local", "wan", "--link-mbit", LINK_MBIT)
    time.sleep(8)
    cluster.run_command("local", "heal")

    start_time = time.monotonic()
    deliveries: list[list[float]] = [[] for _ in range(PARTITION_COUNT)]
    for index, times in enumerate(deliveries):
        arguments = (bootstrap, [index], times, stop_event)
        threading.Thread(target=consume_records, args=arguments, daemon=True).start()
    time.sleep(DURATION_S)
    stop_event.set()
    end_time = time.monotonic()
    time.sleep(1)

    waits = []
    for times in deliveries:
        is_complete = len(times) >= HISTORY_COUNT // PARTITION_COUNT
        times = [start_time, *times] + ([] if is_complete else [end_time])
        waits.append(round(max(later - earlier for earlier, later in zip(times, times[1:]))))
    megabytes = sum(map(len, deliveries)) * RECORD_BYTES / 1e6
    summary = f"the consumers read {megabytes:.0f} MB, and their longest waits were {waits} s"
    print(summary)
    return f"{summary}; expected at most {MAX_WAIT_S} s" if max(waits) > MAX_WAIT_S else None


run_scenario(find_violation, "--brokers-per-region=1", "--jvm-option=-Xmx1g")
