"""Java 4.4 producers must leave a silent broker within 15 s, also if they had no request there when it failed.

--control writes to all partitions throughout.
"""

import subprocess
from pathlib import Path

from lib.acceptance import Cluster, find_java
from lib.scenario import IS_CONTROL, run_scenario

CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "IdleProducers.java"


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 6)
    cluster.wait_until_in_sync(60)
    region = cluster.get_region("a")
    broker = region["brokers"][0]
    arguments = [region["bootstrap"], broker["id"], broker["pid"], not IS_CONTROL]
    command = [find_java(), "-cp", ".build/clients/kafka/*", CLIENT_SOURCE, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    waiting_count = int(result.stdout.splitlines()[-1])
    return (
        f"{waiting_count} producers have a send that is unanswered after 15 s"
        if waiting_count
        else None
    )


run_scenario(find_violation)
