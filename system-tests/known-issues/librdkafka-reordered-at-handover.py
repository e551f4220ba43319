"""librdkafka without idempotence must keep its order while a broker pauses repeatedly.

The producers refresh their metadata every 200 ms instead of every 5 min, so that a refresh falls
into the degraded broker's handover. --control pauses nothing.
"""

import os
import signal
import time

from lib.acceptance import Cluster
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
PAUSE_COUNT = 12
PAUSE_S = 0.5


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    region = cluster.get_region("a")
    pid = region["brokers"][0]["pid"]
    settings = {"bootstrap.servers": region["bootstrap"], "topic.metadata.refresh.interval.ms": 200}
    with run_producers(TOPIC, settings, 0.01) as sent_values:
        time.sleep(8)
        for _ in range(0 if IS_CONTROL else PAUSE_COUNT):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(PAUSE_S)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.1)
        time.sleep(2)
    count = count_anomalies(sent_values, cluster.consume_lines("b", TOPIC)).reordered_count
    return f"{count} of {len(sent_values)} messages were reordered" if count else None


run_scenario(find_violation)
