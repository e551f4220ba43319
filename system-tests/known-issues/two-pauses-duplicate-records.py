"""Two pauses of 6 s, between which a broker answers for 0.2 s, must not duplicate records.

With --control the broker runs for 15 s between them.
"""

import os
import signal
import time

from lib.acceptance import Cluster
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
PAUSE_S = 6
INTERVAL_S = 15 if IS_CONTROL else 0.2


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    region = cluster.get_region("a")
    pid = region["brokers"][0]["pid"]
    with run_producers(TOPIC, {"bootstrap.servers": region["bootstrap"]}, 0.01) as sent_values:
        time.sleep(15)
        for running_time_s in INTERVAL_S, 5:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(PAUSE_S)
            os.kill(pid, signal.SIGCONT)
            time.sleep(running_time_s)
    anomalies = count_anomalies(sent_values, cluster.consume_lines("b", TOPIC))
    return f"{len(sent_values)} records have {anomalies}" if any(anomalies) else None


run_scenario(find_violation)
