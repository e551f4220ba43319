"""A deleted key and an aborted record of a formerly compacted, tiered topic must not return.

The first segments have a value and an aborted record, and a later one has the tombstone and the
abort marker. Compaction removes all four. The topic becomes tiered, and only the first segments are
evicted. Broker 1 then restarts without the remote_storage section, after which it must copy the
evicted records from the other regions. With --control it keeps the section. With --graceful it is
restarted through the gate instead of killed. With --lost-objects it keeps the section, and is
killed during the repair of its lost objects.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, require, wait_until
from lib.mounts import enter_mount_namespace, mount_tmpfs
from lib.s3_proxy import Bucket, read_metric
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "history"
COMPACTED_SETTINGS = (
    "cleanup.policy=compact",
    "segment.ms=1000",
    "segment.bytes=1048576",
    "delete.retention.ms=1000",
    "min.cleanable.dirty.ratio=0",
)
TIERED_SETTINGS = (
    "cleanup.policy=delete",
    "retention.ms=-1",
    "remote.storage.enable=true",
    "local.retention.bytes=3000000",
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


def lose_objects(cluster: Cluster) -> None:
    """Empties region a's bucket, and lets broker 1 notice that while it cannot repair the gap."""
    bucket = Bucket(cluster, "a")
    region = cluster.get_region("a")
    for key in bucket.list_data_keys():
        bucket.send_request("DELETE", f"/{key}")
    command = ["timeout", "5", "kcat", "-b", region["bootstrap"], "-C", "-t", TOPIC, "-o", "0"]
    cluster.run_command("local", "wan", "--link-mbit=0.2")
    subprocess.run(command, capture_output=True)
    cluster.run_command("local", "isolate", "a")
    cluster.run_command("local", "wan", "--link-mbit=0")
    lost_count = read_metric(region["brokers"][0], "remote_lost_objects_total")
    require(lost_count > 0, "broker 1 has found no lost object")
    time.sleep(5)


def replay_history(cluster: Cluster) -> str | None:
    region = cluster.get_region("a")
    options = [f"--set={setting}" for setting in COMPACTED_SETTINGS]
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1, *options)
    produce_history(region["bootstrap"])
    wait_until(
        lambda: not any(read_removed_keys(cluster, name) for name in "abc"), 120, "the compaction"
    )
    cluster.run_command("topic", "alter", TOPIC, *[f"--set={item}" for item in TIERED_SETTINGS])
    segments = Path(region["brokers"][0]["dataDir"], "segments")
    deadline_s = time.monotonic() + 45
    while time.monotonic() < deadline_s:
        segment_bytes = sum(file.stat().st_size for file in segments.iterdir())
        if segment_bytes < 5_000_000:
            break
        time.sleep(1)
    print(f"broker 1 has {segment_bytes} of 7,000,000 bytes on its disk")
    time.sleep(5)
    if "--lost-objects" in sys.argv:
        lose_objects(cluster)
    elif not IS_CONTROL:
        file = cluster.directory / "cluster" / "cluster.yaml"
        text, count = re.subn(r"(?m)^( +)remote_storage:\n(\1 +.*\n)+", "", file.read_text(), 1)
        require(count == 1, "cluster.yaml has no remote_storage section")
        file.write_text(text)
    if "--graceful" in sys.argv:
        cluster.run_command("broker", "restart", 1)
    else:
        cluster.run_command("local", "kill-node", 1)
    cluster.run_command("local", "heal")
    time.sleep(10)
    cluster.wait_until_in_sync(90)
    removed = {name: read_removed_keys(cluster, name) for name in "abc"}
    return f"read_committed consumers get {removed}" if any(removed.values()) else None


def find_violation(cluster: Cluster) -> str | None:
    # A disk with less than a fifth of its space free would evict every segment.
    directory = Path(cluster.get_region("a")["brokers"][0]["dataDir"])
    cluster.run_command("local", "kill-node", 1, "--hold")
    with mount_tmpfs(cluster, directory):
        cluster.run_command("local", "start-node", 1)
        return replay_history(cluster)


enter_mount_namespace()
run_scenario(find_violation, "--brokers-per-region=1", "--object-storage")
