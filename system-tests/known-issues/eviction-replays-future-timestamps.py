"""An eviction must not make a group with auto.offset.reset=latest read records from before its start.

Each of four partitions has 1,000 records before the groups start. Only the first has a timestamp 9 s
ahead, which is between the rebalance and the cut. The default librdkafka 2.13 members commit only
partition 0, and region c is then cut off for 10 s. With --control all timestamps are current.
"""

import subprocess
import time

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 4
HISTORY_COUNT = 1_000
CLOCK_ERROR_MS = 0 if IS_CONTROL else 9_000
CUT_S = 10


def start_member(cluster: Cluster, region: str) -> subprocess.Popen[bytes]:
    bootstrap = cluster.get_region(region)["bootstrap"]
    with (cluster.directory / f"{region}.out").open("w") as output:
        return subprocess.Popen(
            [".build/clients/tools/bin/kcat", "-b", bootstrap, "-u", "-G", "readers", "input"],
            stdout=output,
            stderr=subprocess.DEVNULL,
        )


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "input", "--partitions", PARTITION_COUNT)
    config = {"bootstrap.servers": cluster.get_region("b")["bootstrap"], "log_level": 0}
    producer = Producer({**config, "enable.idempotence": True})
    observer = Consumer({**config, "group.id": "readers"})

    def has_committed() -> bool:
        producer.produce("input", "warm-up", partition=0)
        require(producer.flush(30) == 0, "the input was not written")
        return bool(observer.committed([TopicPartition("input", 0)], 30)[0].offset >= 0)

    for partition in range(PARTITION_COUNT):
        timestamp_ms = int(time.time() * 1000) + CLOCK_ERROR_MS
        producer.produce("input", "history", partition=partition, timestamp=timestamp_ms)
        for _ in range(HISTORY_COUNT - 1):
            producer.produce("input", "history", partition=partition)
    require(producer.flush(30) == 0, "the history was not written")
    members = [start_member(cluster, region) for region in "ac"]
    try:
        time.sleep(10)
        wait_until(has_committed, 60, "the group has committed partition 0")
        cluster.run_command("local", "isolate", "c")
        time.sleep(CUT_S)
        cluster.run_command("local", "heal")
        time.sleep(10)
    finally:
        for member in members:
            member.kill()
    count = sum((cluster.directory / f"{name}.out").read_text().count("history") for name in "ac")
    return f"the group has read {count} records from before its start" if count else None


run_scenario(find_violation, "--brokers-per-region", 1)
