"""A full broker must compact the superseded records that follow a gap, and then recover by itself.

Broker 3 misses 20 MB of a compacted topic. While it backfills them, at a cap that stands for a long backfill,
100 MB of updates to 50 keys arrive, and its disk becomes full. The cap is then removed.
Runs in its own mount namespace, with broker 3 on a tmpfs. --control lets the backfill end before the updates.
"""

import base64
import json
import os
import subprocess
import time
from pathlib import Path

from lib.acceptance import Cluster, require, wait_until
from lib.mounts import enter_mount_namespace, mount_tmpfs, set_free_bytes
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "state"
BACKFILL_CAP = "backfill.max_bytes_per_second"
RECOVERY_TIMEOUT_S = 60


def write_keys(bootstrap: str, keys: list[str]) -> None:
    """Writes 100,000 random bytes per key, so that compression at rest does not shrink the log."""
    text = "".join(f"{key}:{base64.b64encode(os.urandom(100_000)).decode()}\n" for key in keys)
    command = ["kcat", "-b", bootstrap, "-P", "-t", TOPIC, "-K", ":"]
    result = subprocess.run(
        command, input=text, capture_output=True, text=True, timeout=200, check=False
    )
    require(result.returncode == 0, f"kcat failed: {result.stderr}")


def is_disk_full(cluster: Cluster) -> bool:
    return "disk is full" in cluster.run_command("status").stdout


def measure_segment_mib(directories: dict[str, Path]) -> dict[str, int]:
    return {
        region: sum(path.stat().st_size for path in directory.glob("segments/*")) >> 20
        for region, directory in directories.items()
    }


def find_violation(cluster: Cluster) -> str | None:
    regions = json.loads(cluster.run_command("local", "info").stdout)["regions"]
    directories = {name: Path(region["brokers"][0]["dataDir"]) for name, region in regions.items()}
    directory, bootstrap = directories["c"], regions["a"]["bootstrap"]
    cluster.run_command("local", "kill-node", 3, "--hold")
    with mount_tmpfs(cluster, directory):
        cluster.run_command("local", "start-node", 3)
        settings = ("cleanup.policy=compact", "segment.ms=1000", "min.compaction.lag.ms=3600000")
        options = [f"--set={setting}" for setting in settings]
        cluster.run_command("topic", "create", TOPIC, "--partitions", 1, *options)
        cluster.wait_until_in_sync(120)
        if not IS_CONTROL:
            cluster.run_command("settings", "set", f"{BACKFILL_CAP}=20000")
        cluster.run_command("local", "kill-node", 3, "--hold")
        write_keys(bootstrap, [f"missed-{index}" for index in range(200)])
        time.sleep(4)
        # This write makes the leader drop its entries that are older than 2 s, so that broker 3 gets a snapshot.
        write_keys(bootstrap, ["missed-last"])
        cluster.run_command("local", "start-node", 3)
        time.sleep(10)
        if IS_CONTROL:
            cluster.wait_until_in_sync(120)
        for _ in range(20):
            write_keys(bootstrap, [f"updated-{index}" for index in range(50)])
        time.sleep(5)
        if IS_CONTROL:
            cluster.wait_until_in_sync(120)
        sizes_before = measure_segment_mib(directories)
        require(
            sizes_before["c"] >= 60,
            f"broker 3 has {sizes_before['c']} MiB of segments, expected at least 60",
        )
        set_free_bytes(directory, 500 << 20)
        wait_until(lambda: is_disk_full(cluster), 30, "the report of the full disk")
        cluster.run_command("settings", "set", f"{BACKFILL_CAP}=0")
        cluster.run_command("topic", "alter", TOPIC, "--set", "min.compaction.lag.ms=0")
        deadline = time.time() + RECOVERY_TIMEOUT_S
        while is_disk_full(cluster) and time.time() < deadline:
            time.sleep(3)
        sizes_after = measure_segment_mib(directories)
        print(
            f"MiB of segments by region: {sizes_before} before compaction, {sizes_after} after it"
        )
        status = cluster.run_command("status").stdout
        print(status)
        if "disk is full" in status:
            return f"broker 3 is still full after {RECOVERY_TIMEOUT_S} s; MiB of segments by region: {sizes_after}"
        return None


enter_mount_namespace()
run_scenario(find_violation, "--brokers-per-region", 1)
