"""Pauses each broker of a region for 3 s, under librdkafka producers without idempotence."""

import os
import signal
import time

from lib.acceptance import Cluster
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL

TOPIC = "events"


def find_duplicates(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    region = cluster.get_region("a")
    with run_producers(TOPIC, {"bootstrap.servers": region["bootstrap"]}, 0.01) as sent_values:
        for broker in region["brokers"]:
            time.sleep(15)
            if not IS_CONTROL:
                os.kill(broker["pid"], signal.SIGSTOP)
                time.sleep(3)
                os.kill(broker["pid"], signal.SIGCONT)
        time.sleep(3)
    count = count_anomalies(sent_values, cluster.consume_lines("b", TOPIC)).duplicate_count
    return f"{count} of {len(sent_values)} records are duplicated" if count else None
