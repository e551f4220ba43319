"""An idempotent Java producer's valid records must be stored once beside invalid ones.

The producers write through short isolations of their region, and a few records have a timestamp
that is a day ahead. With --control none has.
"""

import subprocess
import time
from collections import Counter
from pathlib import Path

from lib.acceptance import Cluster, find_java, require
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
DURATION_S = 40
LEAD_MS = 0 if IS_CONTROL else 86_400_000
CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "SendTimestamps.java"


def find_violation(cluster: Cluster) -> str | None:
    limit = "message.timestamp.after.max.ms=3600000"
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1, "--set", limit)
    arguments = [cluster.get_region("a")["bootstrap"], TOPIC, str(DURATION_S), str(LEAD_MS)]
    with subprocess.Popen(
        [find_java(), "-cp", ".build/clients/kafka/*", CLIENT_SOURCE, *arguments]
    ) as producers:
        time.sleep(6)
        for command in [["isolate", "a"], ["heal"]] * 3:
            cluster.run_command("local", *command)
            time.sleep(4)
    require(producers.returncode == 0, f"the producers exited with {producers.returncode}")
    copy_counts = Counter(cluster.consume_lines("b", TOPIC))
    require(copy_counts, f"read nothing from topic {TOPIC}")
    duplicates = [value for value, count in copy_counts.items() if count > 1]
    return f"{len(duplicates)} records are stored twice: {duplicates[:5]}" if duplicates else None


run_scenario(find_violation, "--brokers-per-region", 1)
