"""A copy of a stopped cluster must not delete its original's objects.

The copy is a snapshot of every volume, the supervisors' too, and starts at the same addresses, as
on an isolated network. It deletes a tiered topic. The original then starts on its own unchanged
directories. --control copies files instead, which the controllers recognize.
It needs SeaweedFS's weed in the PATH, and curl.
"""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.append("system-tests/object-storage")

from confluent_kafka import Consumer, TopicPartition
from tiered_cluster import REGIONS, TOPIC, TieredCluster

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario

RECORD_COUNT = 20_000
READ_TIMEOUT_S = 15
# A new owner deletes nothing in its first minute, and an object one to two minutes after its topic.
DELETION_TIMEOUT_S = 200


def list_directories(tiered: TieredCluster) -> list[Path]:
    return [
        Path(directory)
        for region in tiered.regions.values()
        for directory in (
            region["brokers"][0]["dataDir"],
            region["controllerDataDir"],
            Path(region["logDir"]).parent,
        )
    ]


def replace_with_copy(directory: Path) -> None:
    original = directory.rename(directory.with_suffix(".original"))
    shutil.copytree(original, directory)
    if not IS_CONTROL and (original / "origin.marker").exists():
        # A snapshot preserves the inode.
        (directory / "origin.marker").unlink()
        os.link(original / "origin.marker", directory / "origin.marker")


def start_regions(cluster: Cluster) -> None:
    for region in REGIONS:
        cluster.run_command("local", "start-region", region)


def count_objects(tiered: TieredCluster) -> int:
    return sum(len(bucket.list_data_keys()) for bucket in tiered.buckets.values())


def count_records(tiered: TieredCluster, region: str) -> int:
    consumer = Consumer({**tiered.create_config(region), "group.id": "unused"})
    consumer.assign([TopicPartition(TOPIC, 0, 0)])
    messages = consumer.consume(RECORD_COUNT, READ_TIMEOUT_S)
    consumer.close()
    return sum(not message.error() for message in messages)


def find_violation(cluster: Cluster) -> str | None:
    tiered = TieredCluster(cluster, 1)
    tiered.produce_history(RECORD_COUNT)
    for region in REGIONS:
        tiered.wait_for_eviction(region)
    cluster.run_command("stop-cluster", "--accept-outage")
    object_count = count_objects(tiered)

    for directory in list_directories(tiered):
        replace_with_copy(directory)
    start_regions(cluster)
    cluster.wait_until_in_sync(120)
    cluster.run_command("topic", "delete", TOPIC)
    deadline_s = time.time() + DELETION_TIMEOUT_S
    while count_objects(tiered) and time.time() < deadline_s:
        time.sleep(2)
    cluster.run_command("stop-cluster", "--accept-outage")
    remaining_count = count_objects(tiered)
    if remaining_count >= object_count:
        return None

    for directory in list_directories(tiered):
        shutil.rmtree(directory)
        directory.with_suffix(".original").rename(directory)
    start_regions(cluster)
    read_counts = [count_records(tiered, region) for region in REGIONS]
    return (
        f"the copy deleted {object_count - remaining_count} of the original's {object_count}"
        f" objects. The original's regions serve {read_counts} of {RECORD_COUNT} records"
    )


run_scenario(find_violation, "--brokers-per-region=1", "--object-storage")
