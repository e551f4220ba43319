"""Rebalancing must not fill a disk that also holds other files.

Broker 4 has a disk of 4 GiB, of which 680 MiB (17%) are free. Rebalancing must leave 15% free, and
must not make the broker full. With --control the disk has no other file.
"""

import base64
import os
import shutil
import subprocess
import time

from lib.acceptance import Cluster, require
from lib.mounts import enter_mount_namespace
from lib.scenario import IS_CONTROL, run_scenario

FREE_BYTES = 680 << 20
MIN_FREE_SHARE = 0.15
PARTITION_COUNT = 12
PARTITION_BYTES = 40 << 20
VALUE_BYTES = 100_000


def produce_random_records(cluster: Cluster) -> None:
    """Values are base-85 text, which compression shrinks by under a fifth."""
    values = [base64.b85encode(os.urandom(VALUE_BYTES * 4 // 5)).decode() for _ in range(20)]
    text = "".join(f"{values[index % 20]}\n" for index in range(PARTITION_BYTES // VALUE_BYTES))
    for partition in range(PARTITION_COUNT):
        result = cluster.run_kcat("a", "-P", "-t", "events", "-p", partition, text=text)
        require(result.returncode == 0, f"partition {partition}: {result.stderr[-300:]}")


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("move", "rebalancing", "off")
    cluster.run_command("settings", "set", "controller.rebalance_delay_ms=20000")
    cluster.run_command("topic", "create", "events", "--partitions", PARTITION_COUNT)
    produce_random_records(cluster)
    directory = cluster.directory / "cluster/a/broker-4"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", directory], check=True)
    try:
        cluster.run_command("broker", "add", "--region", "a", "--id", 4)
        cluster.wait_until_in_sync(120)
        if not IS_CONTROL:
            file_bytes = shutil.disk_usage(directory).free - FREE_BYTES
            subprocess.run(["fallocate", "-l", str(file_bytes), directory / "other"], check=True)
        print(f"free before rebalancing: {shutil.disk_usage(directory).free >> 20} MiB")
        cluster.run_command("move", "rebalancing", "on")
        time.sleep(80)
        usage = shutil.disk_usage(directory)
        status = cluster.run_command("status").stdout
        print(status, cluster.run_command("broker", "list").stdout)
        if usage.free >= MIN_FREE_SHARE * usage.total:
            return None
        return (
            f"rebalancing left {usage.free >> 20} MiB ({usage.free / usage.total:.0%}) free; "
            f"broker 4 is {'' if 'disk is full' in status else 'not '}reported as full"
        )
    finally:
        cluster.run_command("local", "down", "--kill", check=False)
        subprocess.run(["umount", "--lazy", directory], check=False)


enter_mount_namespace()
run_scenario(find_violation, "--brokers-per-region", 1)
