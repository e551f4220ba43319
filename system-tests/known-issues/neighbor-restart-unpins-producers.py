"""A pause of 8 s must keep the records' order if another broker of the region starts meanwhile.

Only the partitions of the paused broker count. With --control the other broker stays down.
"""

import os
import signal
import time

from confluent_kafka.admin import AdminClient

from lib.acceptance import Cluster, require
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
PAUSED_NODE_ID = 1
RESTARTED_NODE_ID = 3
PAUSE_S = 8


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    region = cluster.get_region("a")
    paused_broker, _, other_broker = region["brokers"]
    settings = {"bootstrap.servers": region["bootstrap"]}
    with run_producers(TOPIC, settings, 0.01) as sent_values:
        time.sleep(15)
        partitions = AdminClient(settings).list_topics(TOPIC, 10).topics[TOPIC].partitions
        indexes = {index for index in partitions if partitions[index].leader == PAUSED_NODE_ID}
        require(0 < len(indexes) < PARTITION_COUNT, "one broker is the gateway of all partitions")
        if IS_CONTROL:
            cluster.run_command("local", "kill-node", RESTARTED_NODE_ID, "--hold")
        else:
            os.kill(other_broker["pid"], signal.SIGKILL)
        time.sleep(1.5)
        os.kill(paused_broker["pid"], signal.SIGSTOP)
        time.sleep(PAUSE_S)
        os.kill(paused_broker["pid"], signal.SIGCONT)
        time.sleep(5)

    def is_counted(value: str) -> bool:
        return int(value.split(":")[1]) % PARTITION_COUNT in indexes

    anomalies = count_anomalies(
        set(filter(is_counted, sent_values)),
        list(filter(is_counted, cluster.consume_lines("b", TOPIC))),
    )
    return f"the paused broker's partitions have {anomalies}" if any(anomalies) else None


run_scenario(find_violation, "--brokers-per-region", 3)
