"""A region's isolation must not abort a transaction before its transaction.timeout.ms.

Java 4 producers with a timeout of 10 minutes write while their region is isolated twice for 20 s.
The links of that region differ in their delay, which widens the interval between the arrival of a
batch and that of its registration. With --control they are Java 3.9, which registers first.
"""

import subprocess
import time
from pathlib import Path

from lib.acceptance import Cluster, find_java, require
from lib.scenario import IS_CONTROL, run_scenario

CLASS_PATH = ".build/clients/java-3.9/*" if IS_CONTROL else ".build/clients/kafka/*"
CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "WriteTransactions.java"
PARTITION_COUNT = 12
PRODUCER_COUNT = 40
ISOLATION_COUNT = 2
ISOLATION_S = 20


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", PARTITION_COUNT)
    bootstrap = cluster.get_region("c")["bootstrap"]
    arguments = [bootstrap, "events", str(PARTITION_COUNT), str(PRODUCER_COUNT)]
    with subprocess.Popen(
        [find_java(), "-Xmx512m", "-cp", CLASS_PATH, CLIENT_SOURCE, *arguments],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    ) as client:
        try:
            require(
                client.stdout and "started\n" in client.stdout, "the producers have not started"
            )
            for _ in range(ISOLATION_COUNT):
                time.sleep(10)
                cluster.run_command("local", "isolate", "c")
                time.sleep(ISOLATION_S)
                cluster.run_command("local", "heal")
            output = client.communicate(timeout=120)[0]
        finally:
            client.kill()
    failures = [line for line in output.splitlines() if line.startswith("failed ")]
    if not failures:
        return None
    return f"{len(failures)} of {PRODUCER_COUNT} producers have lost a transaction with a timeout of 600 s; {failures[0]}"


run_scenario(
    find_violation,
    "--brokers-per-region=1",
    "--rtt-ms=20,20,100",
)
