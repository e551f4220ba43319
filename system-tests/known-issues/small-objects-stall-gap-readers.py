#!/usr/bin/python3 -B
"""A consumer in a returned region must advance every 15 s when its sources read from S3.

Region c misses a few small objects of each of 100 quiet partitions, which the other regions evict.
Their buckets are healthy, and answer after 100 ms. With --control they answer at once.
"""

import os
import time

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, require, wait_until
from lib.s3_proxy import insert_proxy, read_metric, restart_brokers
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 100
ROUND_COUNT = 5
S3_LATENCY_S = 0.1
MAX_WAIT_S = 15


def produce_rounds(cluster: Cluster) -> None:
    """Each round becomes one object of one record in each partition."""
    sources = [cluster.get_region(region)["brokers"][0] for region in "ab"]
    producer = Producer({"bootstrap.servers": cluster.get_region("a")["bootstrap"], "log_level": 0})
    for round_number in range(1, ROUND_COUNT + 1):
        for index in range(PARTITION_COUNT):
            producer.produce("quiet", os.urandom(500), partition=index)
        require(producer.flush(30) == 0, "the records are not acknowledged")
        expected_count = round_number * PARTITION_COUNT
        wait_until(
            lambda: all(read_metric(node, "remote_objects") >= expected_count for node in sources),
            60,
            "regions a and b have uploaded the round",
        )


def flush_memory_tails(cluster: Cluster) -> None:
    """Other traffic displaces the evicted records from the brokers' memory."""
    producer = Producer({"bootstrap.servers": cluster.get_region("a")["bootstrap"], "log_level": 0})
    for _ in range(200):
        producer.produce("filler", bytes(500_000))
    require(producer.flush(60) == 0, "the filler is not acknowledged")
    cluster.run_command("topic", "delete", "filler", check=False)


def find_violation(cluster: Cluster) -> str | None:
    proxies = [insert_proxy(cluster, region) for region in "ab"]
    restart_brokers(cluster, "ab")
    settings = ("remote.storage.enable=true", "local.retention.ms=0", "segment.ms=1000")
    options = [word for setting in settings for word in ("--set", setting)]
    cluster.run_command("topic", "create", "quiet", "--partitions", PARTITION_COUNT, *options)
    cluster.run_command("topic", "create", "filler", "--partitions", 1)
    cluster.wait_until_in_sync(60)
    returning = cluster.get_region("c")
    cluster.run_command("local", "kill-node", returning["brokers"][0]["id"], "--hold")
    produce_rounds(cluster)
    flush_memory_tails(cluster)
    time.sleep(10)

    for proxy in proxies:
        proxy.set_latency(0 if IS_CONTROL else S3_LATENCY_S)
    cluster.run_command("local", "start-node", returning["brokers"][0]["id"])
    wait_until(
        lambda: (
            read_metric(returning["brokers"][0], "backfill_replicas") >= PARTITION_COUNT / 2
            or read_metric(returning["brokers"][0], "backfill_copied_bytes_total") > 0
        ),
        60,
        "region c has returned with gaps",
    )
    consumer = Consumer({"bootstrap.servers": returning["bootstrap"], "group.id": "unused"})
    consumer.assign([TopicPartition("quiet", index, 0) for index in range(PARTITION_COUNT)])
    start_time = last_time = time.time()
    max_wait_s, record_count = 0.0, 0
    while record_count < PARTITION_COUNT * ROUND_COUNT and time.time() - start_time < 120:
        message = consumer.poll(0.2)
        max_wait_s = max(max_wait_s, time.time() - last_time)
        if message is not None and not message.error():
            record_count, last_time = record_count + 1, time.time()
    summary = (
        f"the consumer in region c received {record_count} records in"
        f" {time.time() - start_time:.0f} s, and its longest wait was {max_wait_s:.0f} s"
    )
    print(summary)
    consumer.close()
    return f"{summary}; expected at most {MAX_WAIT_S} s" if max_wait_s > MAX_WAIT_S else None


run_scenario(find_violation, "--brokers-per-region=1", "--object-storage")
