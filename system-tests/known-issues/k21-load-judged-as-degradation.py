"""Load alone must not make a node count as degraded. Region a writes as fast as it can; with --control, 100 messages/s."""

import subprocess
import time

from lib.acceptance import Cluster, find_java, require
from lib.scenario import IS_CONTROL, run_scenario

DURATION_S = 60


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command(
        "topic", "create", "events", "--partitions", 600, "--set", "retention.bytes=2000000"
    )
    cluster.wait_until_in_sync(120)
    time.sleep(15)
    command = [
        find_java(),
        "-Xmx512m",
        "-cp",
        ".build/clients/kafka/*",
        "org.apache.kafka.tools.ProducerPerformance",
        "--topic",
        "events",
        "--num-records",
        "1000000000",
        "--record-size",
        "1000",
        "--throughput",
        "100" if IS_CONTROL else "-1",
        "--bootstrap-server",
        cluster.get_region("a")["bootstrap"],
        "--command-property",
        "batch.size=1000",
    ]
    producer = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        deadline = time.time() + DURATION_S
        while time.time() < deadline:
            require(producer.poll() is None, "the producer has stopped")
            for line in cluster.run_command("status", check=False).stdout.splitlines():
                if "degraded" in line.lower():
                    return "without any fault, status prints: " + " ".join(line.split())
            time.sleep(1)
    finally:
        producer.kill()
    return None


run_scenario(find_violation)
