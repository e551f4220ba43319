"""Consumers in a returned region must advance every 15 s while other producers fill the links.

Region c misses 96 MB in librdkafka's default batches. At its return, one producer in each of the
regions a and b offers more than a link carries. With --control each offers 1 MB/s.
"""

import os
import threading
import time
from itertools import pairwise

from confluent_kafka import Producer

from lib.acceptance import Cluster, require
from lib.gap_readers import RECORD_BYTES, TOPIC, consume_records
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 12
COUNT_PER_PARTITION = 8_000
LINK_MBIT = 100
DURATION_S = 50
MAX_WAIT_S = 15


def produce_history(bootstrap: str) -> None:
    producer = Producer({"bootstrap.servers": bootstrap, "log_level": 0})
    for index in range(PARTITION_COUNT * COUNT_PER_PARTITION):
        producer.produce(TOPIC, os.urandom(RECORD_BYTES), partition=index // COUNT_PER_PARTITION)
    require(producer.flush(60) == 0, "the history is not acknowledged")


def produce_bulk_records(bootstrap: str, sizes: list[int], stop_event: threading.Event) -> None:
    config = {"bootstrap.servers": bootstrap, "queue.buffering.max.kbytes": 32_768, "log_level": 0}
    producer = Producer(config)
    while not stop_event.wait(0.01 if IS_CONTROL else 0):
        try:
            producer.produce(
                "bulk", os.urandom(10_000), on_delivery=lambda _, sent: sizes.append(len(sent))
            )
            producer.poll(0)
        except BufferError:
            producer.poll(0.05)


def find_violation(cluster: Cluster) -> str | None:
    for topic in (TOPIC, "bulk"):
        cluster.run_command("topic", "create", topic, "--partitions", PARTITION_COUNT)
    bootstraps = {region: cluster.get_region(region)["bootstrap"] for region in "abc"}
    cluster.run_command("local", "isolate", "c")
    time.sleep(2)
    produce_history(bootstraps["a"])
    cluster.run_command("local", "wan", "--link-mbit", LINK_MBIT)
    stop_event = threading.Event()
    sizes: list[int] = []
    for region in "ab":
        arguments = (bootstraps[region], sizes, stop_event)
        threading.Thread(target=produce_bulk_records, args=arguments, daemon=True).start()
    time.sleep(8)
    cluster.run_command("local", "heal")

    start_time = time.monotonic()
    sizes.clear()
    deliveries: list[list[float]] = [[] for _ in range(PARTITION_COUNT)]
    for index, times in enumerate(deliveries):
        reader_arguments = (bootstraps["c"], [index], times, stop_event)
        threading.Thread(target=consume_records, args=reader_arguments, daemon=True).start()
    time.sleep(DURATION_S)
    stop_event.set()
    end_time = time.monotonic()
    time.sleep(1)

    waits = []
    for times in deliveries:
        times = [start_time, *times] + ([] if len(times) >= COUNT_PER_PARTITION else [end_time])
        waits.append(round(max(later - earlier for earlier, later in pairwise(times))))
    log = (cluster.directory / "cluster/c/supervisor/logs/broker-3.log").read_text()
    print(*(line for line in log.splitlines() if "Backfill from" in line), sep="\n")
    summary = (
        f"beside {sum(sizes) / 1e6:.0f} MB of writes, the consumers read"
        f" {sum(map(len, deliveries)) * RECORD_BYTES / 1e6:.1f} MB; their longest waits were {waits} s"
    )
    print(summary)
    return f"{summary}; expected at most {MAX_WAIT_S} s" if max(waits) > MAX_WAIT_S else None


run_scenario(find_violation, "--brokers-per-region=1", "--jvm-option=-Xmx1g")
