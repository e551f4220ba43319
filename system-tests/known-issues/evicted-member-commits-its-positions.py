"""An evicted member of the consumer protocol must not commit what its successor has processed.

Region c is cut off for 8 s while its member processes a batch for 20 s. --control uses the classic
protocol. The loop commits the positions of consumer.assignment(), which is empty after the eviction.
"""

import collections
import subprocess
import sys
import time
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

IS_PLAIN = "--plain" in sys.argv
BATCH_SIZE = 10
CUT_S = 8
PROCESSING_AFTER_HEAL_S = 12


def start_instance(cluster: Cluster, region: str) -> subprocess.Popen[bytes]:
    source = Path(__file__).resolve().with_suffix(".d") / "CopyLoop.java"
    with open(cluster.directory / f"{region}.out", "w") as output:
        return subprocess.Popen(
            [find_java(), "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", ".build/clients/streams/*"]
            + [source, cluster.get_region(region)["bootstrap"], region]
            + ["classic" if IS_CONTROL else "consumer", cluster.directory / f"{region}.busy"]
            + ["plain" if IS_PLAIN else "transactional"],
            stdout=output,
            stderr=subprocess.DEVNULL,
        )


def count_events(cluster: Cluster, region: str, prefix: str) -> int:
    lines = (cluster.directory / f"{region}.out").read_text().splitlines()
    return sum(line.startswith(prefix) for line in lines)


def find_violation(cluster: Cluster) -> str | None:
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

    instances = [start_instance(cluster, region) for region in "ac"]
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
    if not IS_PLAIN:
        # kcat reads with read_committed.
        counts = collections.Counter(cluster.consume_lines("b", "output", "%k"))
        require(set(counts) == set(values), f"the output has {len(counts)} of {len(values)} inputs")
        if duplicate_count := sum(count > 1 for count in counts.values()):
            problems.append(f"{duplicate_count} inputs have two committed output records")
    return "; ".join(problems) or None


run_scenario(find_violation, "--brokers-per-region", 1)
