"""The output of a consume-transform-produce loop must resume within seconds of its region's loss.

Java 4 workers in region c commit offsets in transactions with a timeout of 10 minutes, and another
member of their group is in region a. Region c is isolated. With --control the workers are Java 3.9,
which registers a partition before it appends.
"""

import subprocess
import time
from pathlib import Path

from lib.acceptance import Cluster, find_java, require
from lib.scenario import IS_CONTROL, run_scenario

CLASS_PATH = ".build/clients/java-3.9/*" if IS_CONTROL else ".build/clients/kafka/*"
CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "TransformInTransactions.java"
PARTITION_COUNT = 12
WORKER_COUNT = 150
TRANSACTION_TIMEOUT_MS = 600_000
RESUME_TIMEOUT_S = 50


def run_tool(cluster: Cluster, class_name: str, *arguments: str) -> str:
    command = [find_java(), "-XX:TieredStopAtLevel=1", "-cp", ".build/clients/kafka/*", class_name]
    bootstrap = ["--bootstrap-server", cluster.get_region("a")["bootstrap"]]
    return subprocess.run(
        command + bootstrap + list(arguments), capture_output=True, text=True
    ).stdout


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "input", "--partitions", WORKER_COUNT + 1)
    cluster.run_command("topic", "create", "output", "--partitions", PARTITION_COUNT)
    bootstraps = [cluster.get_region(region)["bootstrap"] for region in "ca"]
    arguments = map(str, [*bootstraps, WORKER_COUNT, PARTITION_COUNT, TRANSACTION_TIMEOUT_MS])
    with subprocess.Popen(
        [
            find_java(),
            "-Xmx768m",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            CLASS_PATH,
            CLIENT_SOURCE,
            *arguments,
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    ) as client:
        try:
            require(client.stdout and "started\n" in client.stdout, "the workers have not started")
            time.sleep(5)
            print(cluster.run_command("status").stdout, flush=True)
            cluster.run_command("local", "isolate", "c")
            time.sleep(10)
            for partition in range(PARTITION_COUNT):
                result = cluster.run_kcat("a", "-P", "-t", "output", "-p", partition, text="last\n")
                require(result.returncode == 0, f"the write to partition {partition} failed")
            time.sleep(RESUME_TIMEOUT_S - 10)
            options = ("-C", "-t", "output", "-o", "beginning", "-e", "-q")
            output = cluster.run_kcat("a", *options).stdout
            print(f"{output.count('value')} records of transactions are visible")
            visible_count = output.count("last")
            if visible_count == PARTITION_COUNT:
                return None
            group_tool = "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand"
            print(run_tool(cluster, group_tool, "--describe", "--group", "job", "--state"))
            listing = run_tool(cluster, "org.apache.kafka.tools.TransactionsCommand", "list")
            require(listing.count("job-") == WORKER_COUNT, f"incomplete listing: {listing}")
        finally:
            client.kill()
    return (
        f"{RESUME_TIMEOUT_S} s after the isolation, read_committed consumers are blocked in"
        f" {PARTITION_COUNT - visible_count} of {PARTITION_COUNT} partitions;"
        f" the coordinators list {listing.count('Ongoing')} open transactions"
    )


# With a slower link, region a would lead every group.
run_scenario(find_violation, "--brokers-per-region=1", "--rtt-ms=20,20,90")
