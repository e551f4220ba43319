"""A full broker must recover once the keys of the compacted topic that fills it have been deleted.

Runs in its own mount namespace, with broker 3 on a tmpfs. --control deletes them before it is full.
"""

import os
import time
from pathlib import Path

from lib.acceptance import Cluster, require, wait_until
from lib.mounts import enter_mount_namespace, mount_tmpfs, set_free_bytes
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "state"
RECOVERY_TIMEOUT_S = 60


def write_all_keys(cluster: Cluster, random_byte_count: int) -> None:
    text = "".join(f"{key}:{os.urandom(random_byte_count).hex()}\n" for key in range(1000))
    result = cluster.run_kcat("a", "-P", "-t", TOPIC, "-K", ":", "-Z", text=text)
    require(result.returncode == 0, f"kcat failed: {result.stderr}")


def is_disk_full(cluster: Cluster) -> bool:
    return "disk is full" in cluster.run_command("status").stdout


def find_violation(cluster: Cluster) -> str | None:
    directory = Path(cluster.get_region("c")["brokers"][0]["dataDir"])
    cluster.run_command("local", "kill-node", 3, "--hold")
    with mount_tmpfs(cluster, directory):
        cluster.run_command("local", "start-node", 3)
        settings = (
            "cleanup.policy=compact",
            "segment.ms=1000",
            "min.compaction.lag.ms=3600000",
            "min.cleanable.dirty.ratio=0",
        )
        options = [f"--set={setting}" for setting in settings]
        cluster.run_command("topic", "create", TOPIC, "--partitions", 1, *options)
        write_all_keys(cluster, 100_000)
        if IS_CONTROL:
            write_all_keys(cluster, 0)
        cluster.wait_until_in_sync(120)
        stored_bytes = sum(path.stat().st_size for path in (directory / "segments").iterdir())
        require(stored_bytes > 64 << 20, f"the values take only {stored_bytes} bytes")
        set_free_bytes(directory, 480 << 20)
        wait_until(lambda: is_disk_full(cluster), 30, "the report of the full disk")
        if not IS_CONTROL:
            write_all_keys(cluster, 0)
        cluster.run_command("topic", "alter", TOPIC, "--set", "min.compaction.lag.ms=0")
        time.sleep(RECOVERY_TIMEOUT_S)
        return "broker 3 is still full" if is_disk_full(cluster) else None


enter_mount_namespace()
run_scenario(find_violation, "--brokers-per-region", 1)
