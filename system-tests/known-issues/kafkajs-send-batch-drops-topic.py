"""An acknowledged sendBatch of KafkaJS must store the records of all its topics.

The gateway hangs while the sendBatch connects to it, and is killed later. A socket factory prolongs
the handshake, during which another send refreshes the metadata. With --control no send overlaps.
"""

import os
import subprocess
import time
from pathlib import Path

from lib.acceptance import Cluster, require
from lib.apache_kafka import KafkaCluster
from lib.scenario import IS_CONTROL, USES_KAFKA, run_scenario

BATCH_TOPICS = ("first", "second")
# Kafka replaces a silent leader after its session timeout of 9 s.
FAILOVER_S = 14 if USES_KAFKA else 3


def find_violation(cluster: Cluster) -> str | None:
    for topic in *BATCH_TOPICS, "third":
        if isinstance(cluster, KafkaCluster):
            cluster.create_topic_on_first_broker(topic)
        else:
            cluster.run_command("topic", "create", topic, "--partitions", 1)
    producer = subprocess.Popen(
        [
            ".build/clients/tools/bin/node",
            Path(__file__).with_suffix(".d") / "producer.js",
            cluster.get_region("a")["brokers"][1]["address"],
            "1",
            str(not IS_CONTROL).lower(),
        ],
        env={**os.environ, "NODE_PATH": os.path.abspath(".build/clients/node_modules")},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        require(producer.stdout and producer.stdout.readline() == "connecting\n", "no connection")
        cluster.run_command("local", "pause-node", 1)
        time.sleep(FAILOVER_S)
        print(file=producer.stdin, flush=True)
        time.sleep(2)
        cluster.run_command("local", "kill-node", 1, "--hold")
        outcome = producer.communicate(timeout=90)[0].strip()
    finally:
        producer.kill()
    require(outcome == "acknowledged", f"the sendBatch failed: {outcome}")
    empty_topics = [topic for topic in BATCH_TOPICS if not cluster.consume_lines("b", topic)]
    return f"an acknowledged sendBatch stored nothing in {empty_topics}" if empty_topics else None


run_scenario(find_violation)
