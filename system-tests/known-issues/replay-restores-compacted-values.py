"""A deleted key and an aborted record of a formerly compacted topic must not return.

The first segment has a value and an aborted record, and a later one has the tombstone and the abort
marker. Compaction removes all four, and the policy becomes delete. Broker 1 then crashes and loses
its first segment file, which it must repair. With --control the policy stays compact.
"""

import os
import time
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "history"
COMPACTED_SETTINGS = (
    "cleanup.policy=compact",
    "segment.ms=1000",
    "segment.bytes=1048576",
    "delete.retention.ms=1000",
    "min.cleanable.dirty.ratio=0",
)


def produce_filler(producer: Producer, key_prefix: str, record_count: int) -> None:
    for index in range(record_count):
        producer.produce(TOPIC, os.urandom(50_000), f"{key_prefix}{index}")
        require(producer.flush(30) == 0, "a send has failed")


def produce_history(bootstrap: str) -> None:
    producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True})
    aborter = Producer({"bootstrap.servers": bootstrap, "transactional.id": "aborter"})
    aborter.init_transactions(60)
    aborter.begin_transaction()
    aborter.produce(TOPIC, "value", "aborted")
    require(aborter.flush(30) == 0, "a send has failed")
    producer.produce(TOPIC, "value", "deleted")
    produce_filler(producer, "early", 120)
    aborter.abort_transaction(60)
    producer.produce(TOPIC, None, "deleted")
    produce_filler(producer, "late", 20)


def read_removed_keys(cluster: Cluster, region: str) -> list[str]:
    """Returns offset, key and value size of each record that compaction must remove."""
    lines = cluster.consume_lines(region, TOPIC, "%o:%k:%S")
    removed = [line for line in lines if line.split(":")[1] in ("aborted", "deleted")]
    require(len(lines) - len(removed) == 140, f"region {region} serves {len(lines)} records")
    return removed


def find_violation(cluster: Cluster) -> str | None:
    region = cluster.get_region("a")
    options = [f"--set={setting}" for setting in COMPACTED_SETTINGS]
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1, *options)
    produce_history(region["bootstrap"])
    wait_until(
        lambda: not any(read_removed_keys(cluster, name) for name in "abc"), 120, "the compaction"
    )
    if not IS_CONTROL:
        cluster.run_command("topic", "alter", TOPIC, "--set=cleanup.policy=delete")
    time.sleep(8)
    cluster.run_command("local", "kill-node", 1, "--hold")
    files = sorted(Path(region["brokers"][0]["dataDir"], "segments").iterdir())
    print([(file.name, file.stat().st_size) for file in files])
    next(file for file in files if b"early0" in file.read_bytes()).unlink()
    cluster.run_command("local", "start-node", 1)
    time.sleep(10)
    cluster.wait_until_in_sync(90)
    removed = {name: read_removed_keys(cluster, name) for name in "abc"}
    return f"read_committed consumers get {removed}" if any(removed.values()) else None


run_scenario(find_violation, "--brokers-per-region=1")
