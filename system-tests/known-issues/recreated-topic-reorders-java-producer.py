"""A Java 4.4 producer without idempotence must keep its order in a topic that was created again.

The producer is idle during the deletion, and resumes 3 s after the creation has been acknowledged.
With --control the topic is not deleted.
"""

import subprocess
from pathlib import Path

from lib.acceptance import Cluster, find_java
from lib.scenario import IS_CONTROL, run_scenario

RECORD_COUNT = 100
CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "SendAcrossRecreation.java"


def find_violation(cluster: Cluster) -> str | None:
    violations = []
    for region in "abc":
        topic = f"events-{region}"
        bootstrap = cluster.get_region(region)["bootstrap"]
        arguments = [bootstrap, topic, str(RECORD_COUNT), str(not IS_CONTROL)]
        subprocess.run(
            [find_java(), "-cp", ".build/clients/kafka/*", CLIENT_SOURCE, *arguments],
            capture_output=True,
            check=True,
        )
        keys = [int(key) for key in cluster.consume_lines(region, topic, "%k") if key != "-1"]
        if keys != list(range(RECORD_COUNT)):
            violations.append(f"region {region} stored {len(keys)} records, first {keys[:14]}")
    return "; ".join(violations) or None


run_scenario(find_violation, "--brokers-per-region", 1)
