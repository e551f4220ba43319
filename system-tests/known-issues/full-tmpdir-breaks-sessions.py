"""A broker that starts with a full java.io.tmpdir loses each peer session that carries records.

It must start and replicate until it reads a compressed segment; this cluster has none. With
--inodes the directory lacks inodes instead of bytes. With --control it has both.
"""

import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from lib.acceptance import start_cluster
from lib.mounts import enter_mount_namespace
from lib.scenario import JVM_OPTIONS, run_main

INODE_COUNT = 200
LINES = ["scan " * 200] * 200


def fill_directory(directory: Path) -> None:
    with contextlib.suppress(OSError):
        if "--inodes" in sys.argv:
            for index in range(INODE_COUNT):
                (directory / str(index)).touch()
        else:
            (directory / "other").write_bytes(bytes(64 << 20))


def run_case(is_control: bool) -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        options = f"size=64m,nr_inodes={INODE_COUNT}"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", name], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", name])
        tmpdir_option = f"--jvm-option=-Djava.io.tmpdir={name}"
        cluster = stack.enter_context(
            start_cluster(*JVM_OPTIONS, tmpdir_option, "--brokers-per-region", 1)
        )
        cluster.run_command("topic", "create", "events", "--partitions", 3)
        cluster.run_command("local", "kill-node", 3, "--hold")
        time.sleep(1)
        if not is_control:
            fill_directory(Path(name))
        cluster.run_command("local", "start-node", 3)
        for _ in range(8):
            cluster.produce_lines("a", "events", LINES)
            time.sleep(1)
        is_written = cluster.produce_lines("c", "events", LINES)
        log = (cluster.directory / "cluster/c/supervisor/logs/broker-3.log").read_text()
        session_count = sum(
            "lost its session" in line and "zstd" in line for line in log.splitlines()
        )
        refusal_count = log.count("error: Cannot load the zstd library")
        return is_written and not session_count and not refusal_count, (
            f"write in region c succeeded: {is_written}; {session_count} sessions ended by zstd; "
            f"{refusal_count} refused starts; "
            f"{cluster.get_status()['underReplicatedCount']} partitions under-replicated"
        )


enter_mount_namespace()
run_main(run_case)
