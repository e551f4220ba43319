"""With one region's disk full, a Streams application must process every partition within 15 s.

One instance runs in region a and one in region c, whose broker's disk is a tmpfs in a private mount
namespace. --control leaves its size unchanged.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.scenario import IS_CONTROL, JVM_OPTIONS, run_main

PARTITION_COUNT = 4
MAX_DELAY_S = 15


def start_instance(cluster: Cluster, region: str) -> subprocess.Popen[bytes]:
    with (
        open(cluster.directory / f"{region}.out", "w") as output,
        open(cluster.directory / f"{region}.log", "w") as log,
    ):
        return subprocess.Popen(
            [
                find_java(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                ".build/clients/streams/*",
                Path(__file__).resolve().parent / "streams-long-outage-regresses.d/KeyCounter.java",
                cluster.get_region(region)["bootstrap"],
                str(cluster.directory / f"state-{region}"),
                "0",
            ],
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=log,
        )


def measure_delays(cluster: Cluster, disk: Path) -> list[float]:
    """Returns the longest time without an output record of each input partition."""
    bootstrap = cluster.get_region("b")["bootstrap"]
    producer = Producer({"bootstrap.servers": bootstrap, "log_level": 0})
    reader = Consumer({"bootstrap.servers": bootstrap, "group.id": "reader", "log_level": 0})
    reader.assign([TopicPartition("counts", index, 0) for index in range(PARTITION_COUNT)])
    last_times: dict[int, float] = {}
    delays = [0.0] * PARTITION_COUNT

    def exchange_records() -> bool:
        for index in range(PARTITION_COUNT):
            producer.produce("scans", "scan", str(index), partition=index)
        require(producer.flush(MAX_DELAY_S) == 0, "region b does not accept writes")
        for message in reader.consume(1000, 0.3):
            if not message.error():
                last_times[int(message.key())] = time.time()
        return len(last_times) == PARTITION_COUNT

    wait_until(
        lambda: (
            exchange_records()
            and all(
                " processed" in (cluster.directory / f"{region}.out").read_text() for region in "ac"
            )
        ),
        120,
        "both instances process records",
    )
    for _ in range(10):
        exchange_records()
    if not IS_CONTROL:
        size_mib = (shutil.disk_usage(disk).used >> 20) + 200
        subprocess.run(["mount", "-o", f"remount,size={size_mib}m", disk], check=True)
    deadline = time.time() + 60
    while time.time() < deadline:
        exchange_records()
        delays = [max(delay, time.time() - last_times[index]) for index, delay in enumerate(delays)]
    return delays


def run_case(_: bool) -> tuple[bool, str]:
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="stretchlog-")))
    instances: list[subprocess.Popen[bytes]] = []
    disk = cluster.directory / "cluster/c/broker-3"
    try:
        cluster.run_command("local", "up", *JVM_OPTIONS, "--brokers-per-region", 1)
        cluster.run_command("local", "kill-node", 3, "--hold")
        shutil.move(disk, cluster.directory / "copy")
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", disk], check=True)
        shutil.copytree(cluster.directory / "copy", disk, dirs_exist_ok=True)
        cluster.run_command("local", "start-node", 3)
        cluster.wait_until_in_sync(60)
        for topic in "scans", "counts":
            cluster.run_command("topic", "create", topic, "--partitions", PARTITION_COUNT)
        instances += [start_instance(cluster, region) for region in "ac"]
        delays = [round(delay) for delay in measure_delays(cluster, disk)]
        return max(delays) <= MAX_DELAY_S, f"seconds without output, by partition: {delays}"
    finally:
        for instance in instances:
            instance.kill()
        cluster.run_command("local", "down", "--kill", check=False)
        subprocess.run(["umount", "--lazy", disk], check=False)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if "--in-namespace" not in sys.argv:
    os.execvp(
        "unshare",
        [
            "unshare",
            "--map-root-user",
            "--mount",
            sys.executable,
            "-B",
            *sys.argv,
            "--in-namespace",
        ],
    )
run_main(run_case)
