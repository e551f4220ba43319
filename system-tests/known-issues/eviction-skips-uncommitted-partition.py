"""An eviction must neither skip nor repeat the history of a partition without a committed offset.

Two default librdkafka 2.13 members read four partitions, and have committed only the first. Region
c is cut off for 10 s, and the others get their first records then. Region a must take over within
seconds. With --history these have records from before the group's start, so the group must wait for
region c instead. --control omits the cut.
"""

import subprocess
import sys
import time

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

HAS_HISTORY = "--history" in sys.argv
PARTITION_COUNT = 4
CUT_S = 10


def start_member(cluster: Cluster, region: str) -> subprocess.Popen[bytes]:
    bootstrap = cluster.get_region(region)["bootstrap"]
    with (cluster.directory / f"{region}.out").open("w") as output:
        return subprocess.Popen(
            [".build/clients/tools/bin/kcat", "-b", bootstrap, "-u", "-G", "readers", "input"],
            stdout=output,
            stderr=subprocess.DEVNULL,
        )


def read_values(cluster: Cluster) -> set[str]:
    return {
        value
        for region in "ac"
        for value in (cluster.directory / f"{region}.out").read_text().split()
    }


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "input", "--partitions", PARTITION_COUNT)
    bootstrap = cluster.get_region("b")["bootstrap"]
    producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True})
    observer = Consumer({"bootstrap.servers": bootstrap, "group.id": "readers"})

    def produce_values(prefix: str, partition_count: int) -> set[str]:
        for index in range(partition_count):
            producer.produce("input", f"{prefix}-{index}", partition=index)
        require(producer.flush(30) == 0, "the input was not written")
        return {f"{prefix}-{index}" for index in range(partition_count)}

    def has_committed() -> bool:
        produce_values("warm-up", 1)
        return bool(observer.committed([TopicPartition("input", 0)], 30)[0].offset >= 0)

    history = produce_values("history", PARTITION_COUNT) if HAS_HISTORY else set()
    members = [start_member(cluster, region) for region in "ac"]
    try:
        wait_until(has_committed, 60, "the group has committed partition 0")
        if not IS_CONTROL:
            cluster.run_command("local", "isolate", "c")
        start_s = time.monotonic()
        expected = produce_values("first", PARTITION_COUNT)
        while not expected <= read_values(cluster) and time.monotonic() < start_s + CUT_S:
            time.sleep(0.05)
        delay_s = time.monotonic() - start_s
        time.sleep(max(0.0, CUT_S - delay_s))
        cluster.run_command("local", "heal")
        time.sleep(15)
    finally:
        for member in members:
            member.kill()
    if missing := expected - read_values(cluster):
        return f"the group has skipped {sorted(missing)}"
    if repeated := history & read_values(cluster):
        return f"the group has read {sorted(repeated)}"
    print(f"the wait for the first records ended after {delay_s:.1f} s")
    return "the group waited for region c" if delay_s >= CUT_S and not HAS_HISTORY else None


run_scenario(find_violation, "--brokers-per-region", 1)
