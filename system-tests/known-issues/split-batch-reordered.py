"""A Java producer without idempotence must keep its order when it splits a batch that exceeds max.message.bytes.

--control uses a batch.size that fits.
"""

import itertools
import subprocess
from pathlib import Path

from lib.acceptance import Cluster, find_java
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario

RECORD_COUNT = 2000
BATCH_SIZE = 16384 if IS_CONTROL else 100000
CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "SendRecords.java"


def find_violation(cluster: Cluster) -> str | None:
    bootstrap = cluster.get_region("a")["bootstrap"]
    Connection(bootstrap).create_topic("events", configs={"max.message.bytes": 20000})
    arguments = [bootstrap, "events", str(RECORD_COUNT), str(BATCH_SIZE)]
    subprocess.run(
        [find_java(), "-cp", ".build/clients/kafka/*", CLIENT_SOURCE, *arguments],
        capture_output=True,
        check=True,
    )
    keys = [int(key) for key in cluster.consume_lines("a", "events", "%k")]
    if keys == list(range(RECORD_COUNT)):
        return None
    inversion_count = sum(first > second for first, second in itertools.pairwise(keys))
    return f"{len(keys)} of {RECORD_COUNT} records are stored, and the key decreases {inversion_count} times"


run_scenario(find_violation, "--brokers-per-region", 1)
