"""A Java transaction whose commit succeeds must have all its records, also if the sender thread stalls.

--control calls flush() before the commit.
"""

import subprocess
import time
from pathlib import Path

from lib.acceptance import Cluster, find_java
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario

CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "CommitWithStalledSender.java"
VISIBILITY_TIMEOUT_S = 15


def check_transaction(cluster: Cluster, early_count: int) -> str | None:
    bootstrap = cluster.get_region("a")["bootstrap"]
    topic = f"events-{early_count}"
    Connection(bootstrap).create_topic(topic)
    arguments = [bootstrap, topic, str(early_count), str(IS_CONTROL)]
    output = subprocess.check_output(
        [find_java(), "-cp", ".build/clients/kafka/*", CLIENT_SOURCE, *arguments], text=True
    )
    print(f"{early_count} records before the stall: {output.strip()}")
    if "committed" not in output.splitlines():
        return None
    expected = ["early"] * early_count + ["last"]
    deadline_s = time.monotonic() + VISIBILITY_TIMEOUT_S
    while (values := cluster.consume_lines("a", topic, "%s")) != expected:
        if time.monotonic() > deadline_s:
            return f"the commit of {expected} has succeeded with {values}"
        time.sleep(1)
    return None


def find_violation(cluster: Cluster) -> str | None:
    violations = [check_transaction(cluster, early_count) for early_count in (0, 1)]
    return "; ".join(filter(None, violations)) or None


run_scenario(find_violation, "--brokers-per-region", 1)
