"""Pauses each broker of a region for 3 s, under librdkafka producers without idempotence."""

import os
import signal
import time
from collections.abc import Mapping

from lib.acceptance import Cluster
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL

TOPIC = "events"


def find_duplicates(cluster: Cluster, settings: Mapping[str, str] | None = None) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    region = cluster.get_region("a")
    all_settings = {"bootstrap.servers": region["bootstrap"], **(settings or {})}
    with run_producers(TOPIC, all_settings, 0.01) as sent_values:
        for broker in region["brokers"]:
            time.sleep(15)
            if not IS_CONTROL:
                os.kill(broker["pid"], signal.SIGSTOP)
                time.sleep(3)
                os.kill(broker["pid"], signal.SIGCONT)
        time.sleep(3)
    count = count_anomalies(sent_values, cluster.consume_lines("b", TOPIC)).duplicate_count
    return f"{count} of {len(sent_values)} records are duplicated" if count else None
