"""A Java 3.9 producer whose transaction has timed out must continue, or fail without blocking.

It adds another partition and then offsets to that transaction. With --control it does so before
the timeout.
"""

import subprocess
from pathlib import Path

from lib.acceptance import Cluster, find_java, require
from lib.scenario import IS_CONTROL, run_scenario

SOURCE_FILE = Path(__file__).with_suffix(".d") / "OffsetsAfterTimeout.java"
# Apache Kafka looks for timed-out transactions every 10 s.
IDLE_MS = 100 if IS_CONTROL else 15_000
MAX_WAIT_MS = 15_000


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 2)
    command = [find_java(), "-Xmx128m", "-cp", ".build/clients/java-3.9/*", str(SOURCE_FILE)]
    command += [cluster.get_region("a")["bootstrap"], str(IDLE_MS)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=150)
    require(result.returncode == 0, f"the producer has failed: {result.stderr[-500:]}")
    wait_ms, outcome = result.stdout.strip().split(" ", 1)
    verdict = f"{outcome} after {wait_ms} ms"
    print(verdict)
    return verdict if int(wait_ms) > MAX_WAIT_MS else None


run_scenario(find_violation, "--brokers-per-region", 1)
