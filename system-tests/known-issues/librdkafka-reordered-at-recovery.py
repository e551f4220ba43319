"""librdkafka without idempotence must keep its order when a degraded broker recovers.

The substitutes return the broker's partitions, and the client moves them without waiting for its
requests there. One substitute pauses briefly at that time, so that such requests exist. --control
pauses only that substitute.
"""

import os
import signal
import time

from confluent_kafka.admin import AdminClient

from lib.acceptance import Cluster
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
PAUSE_COUNT = 8
PAUSE_S = 0.5
RECOVERY_TIMEOUT_S = 120


def pause_process(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(PAUSE_S)
    os.kill(pid, signal.SIGCONT)


def wait_for_gateway(admin: AdminClient, broker_id: int) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        partitions = admin.list_topics(TOPIC, 30).topics[TOPIC].partitions.values()
        if any(partition.leader == broker_id for partition in partitions):
            return
        time.sleep(0.005)
    raise TimeoutError(f"broker {broker_id} is no gateway after {RECOVERY_TIMEOUT_S} s")


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    region = cluster.get_region("a")
    degraded, *substitutes = region["brokers"]
    settings = {"bootstrap.servers": region["bootstrap"], "log_level": 0}
    # A Produce error or the periodic refresh, by default every 5 min, tells a client of the return.
    with run_producers(
        TOPIC, settings | {"topic.metadata.refresh.interval.ms": 200}, 0.005
    ) as sent_values:
        for substitute in substitutes:
            time.sleep(8)
            for _ in range(0 if IS_CONTROL else PAUSE_COUNT):
                pause_process(degraded["pid"])
                time.sleep(0.1)
            time.sleep(2)
            wait_for_gateway(AdminClient(settings | {"client.id": "observer"}), degraded["id"])
            pause_process(substitute["pid"])
        time.sleep(3)
    count = count_anomalies(sent_values, cluster.consume_lines("b", TOPIC)).reordered_count
    return f"{count} of {len(sent_values)} messages were reordered" if count else None


run_scenario(find_violation, "--brokers-per-region", 3)
