"""Two brokers of a region that pause once each, for under 9 s, must not duplicate records.

The second pause starts shortly before the first ends. With --control it starts 15 s after that.
"""

import os
import signal
import threading
import time

from lib.acceptance import Cluster
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
PAUSE_S = 7
SECOND_PAUSE_DELAY_S = PAUSE_S + 15 if IS_CONTROL else PAUSE_S - 0.3


def pause_process(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(PAUSE_S)
    os.kill(pid, signal.SIGCONT)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    region = cluster.get_region("a")
    first_pid, second_pid, _ = (broker["pid"] for broker in region["brokers"])
    # The periodic refresh, by default every 5 min, must reach the first broker after its pause.
    settings = {"bootstrap.servers": region["bootstrap"], "topic.metadata.refresh.interval.ms": 200}
    with run_producers(TOPIC, settings, 0.01) as sent_values:
        time.sleep(12)
        second_pause = threading.Timer(SECOND_PAUSE_DELAY_S, pause_process, [second_pid])
        second_pause.start()
        pause_process(first_pid)
        second_pause.join()
        time.sleep(5)
    anomalies = count_anomalies(sent_values, cluster.consume_lines("b", TOPIC))
    return f"{len(sent_values)} records have {anomalies}" if any(anomalies) else None


run_scenario(find_violation, "--brokers-per-region", 3)
