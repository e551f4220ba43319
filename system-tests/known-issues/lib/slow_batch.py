"""Cuts region c off for 8 s while its instance of a copy loop processes a batch for 20 s."""

import collections
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, require, wait_until

BATCH_SIZE = 10
CUT_S = 8
PROCESSING_AFTER_HEAL_S = 12

# From bootstrap servers, region, and the file during whose existence the instance processes.
CommandFactory = Callable[[str, str, Path], list[str | Path]]


def start_instance(
    cluster: Cluster, region: str, create_command: CommandFactory
) -> subprocess.Popen[bytes]:
    bootstrap = cluster.get_region(region)["bootstrap"]
    command = create_command(bootstrap, region, cluster.directory / f"{region}.busy")
    with open(cluster.directory / f"{region}.out", "w") as output:
        return subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL)


def count_events(cluster: Cluster, region: str, prefix: str) -> int:
    lines = (cluster.directory / f"{region}.out").read_text().splitlines()
    return sum(line.startswith(prefix) for line in lines)


def find_stale_commit(
    cluster: Cluster, create_command: CommandFactory, is_transactional: bool = True
) -> str | None:
    for topic in "input", "output":
        cluster.run_command("topic", "create", topic, "--partitions", 2)
    bootstrap = cluster.get_region("b")["bootstrap"]
    producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True})
    values: list[str] = []

    def produce_batch() -> None:
        for index in range(2 * BATCH_SIZE):
            values.append(str(len(values)))
            producer.produce("input", values[-1], partition=index % 2)
        require(producer.flush(30) == 0, "the input was not written")

    def fetch_offsets() -> list[int]:
        consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": "copy", "log_level": 0})
        partitions = consumer.committed([TopicPartition("input", index) for index in (0, 1)], 70)
        consumer.close()
        return [partition.offset for partition in partitions]

    def have_both_committed() -> bool:
        counts = [count_events(cluster, region, "committed") for region in "ac"]
        produce_batch()
        time.sleep(2)
        return all(
            count_events(cluster, region, "committed") > count
            for region, count in zip("ac", counts)
        )

    instances = [start_instance(cluster, region, create_command) for region in "ac"]
    try:
        wait_until(have_both_committed, 120, "both instances have a partition")
        wait_until(have_both_committed, 120, "both instances have a partition")
        wait_until(lambda: sum(fetch_offsets()) == len(values), 30, "all input is committed")
        busy_path = cluster.directory / "c.busy"
        busy_path.touch()
        poll_count = count_events(cluster, "c", "polled")
        produce_batch()
        wait_until(lambda: count_events(cluster, "c", "polled") > poll_count, 30, "c has polled")
        cluster.run_command("local", "isolate", "c")
        produce_batch()
        time.sleep(CUT_S)
        cluster.run_command("local", "heal")
        time.sleep(PROCESSING_AFTER_HEAL_S)
        samples = [fetch_offsets()]
        busy_path.unlink()
        for _ in range(100):
            samples.append(fetch_offsets())
            time.sleep(0.05)
        time.sleep(10)
    finally:
        for instance in instances:
            instance.kill()
    print("instance c:", (cluster.directory / "c.out").read_text().splitlines()[-4:])
    problems = [
        f"the committed offsets went from {earlier} back to {later}"
        for earlier, later in zip(samples, samples[1:])
        if any(old > new for old, new in zip(earlier, later))
    ]
    if is_transactional:
        # kcat reads with read_committed.
        counts = collections.Counter(cluster.consume_lines("b", "output", "%k"))
        require(set(counts) == set(values), f"the output has {len(counts)} of {len(values)} inputs")
        if duplicate_count := sum(count > 1 for count in counts.values()):
            problems.append(f"{duplicate_count} inputs have two committed output records")
    return "; ".join(problems) or None
