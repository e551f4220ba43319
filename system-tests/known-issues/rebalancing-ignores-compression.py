"""Rebalancing must even out the bytes on disk, after compression.

Broker 1 has the partitions of an incompressible topic, and broker 4 those of a compressible one of
the same size. No broker's bytes on disk may exceed the mean by 25%. With --control, the second
topic is empty.
"""

import base64
import os
import time

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 8
RECORD_COUNT = 200
VALUE_BYTES = 100_000
MAX_EXCESS = 0.25


def produce_records(cluster: Cluster, topic: str, values: list[str]) -> None:
    text = "".join(f"{values[index % len(values)]}\n" for index in range(RECORD_COUNT))
    for partition in range(PARTITION_COUNT):
        result = cluster.run_kcat("a", "-P", "-t", topic, "-p", partition, text=text)
        require(result.returncode == 0, f"{topic}-{partition}: {result.stderr[-300:]}")


def get_segment_bytes(cluster: Cluster, node_id: int) -> int:
    directory = cluster.directory / f"cluster/a/broker-{node_id}/segments"
    return sum(path.stat().st_size for path in directory.glob("*"))


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("move", "rebalancing", "off")
    cluster.run_command("settings", "set", "controller.rebalance_delay_ms=10000")
    for topic in "images", "events":
        cluster.run_command("topic", "create", topic, "--partitions", PARTITION_COUNT)
    cluster.run_command("broker", "add", "--region", "a", "--id", 4)
    for partition in range(PARTITION_COUNT):
        cluster.run_command("move", "start", "events", partition, "--to", 4)
    wait_until(lambda: " 0 moving" in cluster.run_command("status").stdout, 120, "moves end")
    values = [base64.b85encode(os.urandom(VALUE_BYTES * 4 // 5)).decode() for _ in range(20)]
    produce_records(cluster, "images", values)
    if not IS_CONTROL:
        produce_records(cluster, "events", ['{"scan":1}' * (VALUE_BYTES // 10)])
    cluster.run_command("move", "rebalancing", "on")
    time.sleep(70)
    sizes = [get_segment_bytes(cluster, node_id) for node_id in (1, 4)]
    excess = max(sizes) / (sum(sizes) / len(sizes)) - 1
    summary = f"brokers 1 and 4 have {[size >> 20 for size in sizes]} MiB; excess {excess:.0%}"
    print(summary)
    return summary if excess > MAX_EXCESS else None


run_scenario(find_violation, "--brokers-per-region", 1)
