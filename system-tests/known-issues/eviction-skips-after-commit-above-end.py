"""An eviction must not skip records of a partition whose owner has committed an offset above its end.

Each group has a kafka-python member in region a and one in region c, which commit manually. After the
rebalance, they commit offset 5 of their empty partitions, and keep their position of 0. Region c is
cut off for 12 s, which is within the session timeout, and each partition gets a record then. With
--control they commit offset 0.
"""

import threading
import time

from confluent_kafka import Producer
from kafka import KafkaConsumer, OffsetAndMetadata

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

GROUP_IDS = [f"readers-{index}" for index in range(6)]
PARTITION_COUNT = 4
COMMITTED_OFFSET = 0 if IS_CONTROL else 5
CUT_S = 12


class Member:
    def __init__(self, bootstrap: str, group_id: str) -> None:
        self.values: set[bytes] = set()
        self.partition_count = 0
        self.is_commit_pending = False
        self.consumer = KafkaConsumer(
            "input",
            bootstrap_servers=bootstrap,
            group_id=group_id,
            enable_auto_commit=False,
            session_timeout_ms=45_000,
            api_version=(2, 1, 0),
        )
        threading.Thread(target=self.poll_records, daemon=True).start()

    def poll_records(self) -> None:
        while True:
            for records in self.consumer.poll(200).values():
                self.values.update(record.value for record in records)
            partitions = self.consumer.assignment()
            self.partition_count = len(partitions)
            if self.is_commit_pending:
                offset = OffsetAndMetadata(COMMITTED_OFFSET, "")
                self.consumer.commit(dict.fromkeys(partitions, offset))
                self.is_commit_pending = False


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "input", "--partitions", PARTITION_COUNT)
    bootstraps = {region: cluster.get_region(region)["bootstrap"] for region in "abc"}
    producer = Producer({"bootstrap.servers": bootstraps["b"], "log_level": 0})
    members = [Member(bootstraps[region], group_id) for group_id in GROUP_IDS for region in "ac"]
    wait_until(lambda: all(m.partition_count == 2 for m in members), 60, "a balanced assignment")
    time.sleep(3)
    for member in members:
        member.is_commit_pending = True
    wait_until(lambda: not any(m.is_commit_pending for m in members), 30, "all commits")
    cluster.run_command("local", "isolate", "c")
    expected = {f"value-{index}".encode() for index in range(PARTITION_COUNT)}
    for index in range(PARTITION_COUNT):
        producer.produce("input", f"value-{index}", partition=index)
    require(producer.flush(30) == 0, "the input was not written")
    time.sleep(CUT_S)
    # A returned member's last Fetch response can hide the skip, so the cut is not healed.
    skipped_count = sum(
        member.partition_count == PARTITION_COUNT and member.values != expected
        for member in members
    )
    return f"{skipped_count} of {len(GROUP_IDS)} groups have skipped" if skipped_count else None


run_scenario(find_violation, "--brokers-per-region", 1)
