"""A Java producer without idempotence must keep its order after a pause during which it was idle.

Its gateway is paused for about 2 s, and it sends again 20 s later. --control pauses nothing.
"""

import subprocess
import time
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, find_java, require
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
PRODUCER_COUNT = 20
RECORD_COUNT = 50
CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "SendBursts.java"


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    cluster.wait_until_in_sync(60)
    bootstrap = cluster.get_region("a")["bootstrap"]
    metadata = Producer({"bootstrap.servers": bootstrap}).list_topics(TOPIC, 30)
    gateway_id = metadata.topics[TOPIC].partitions[0].leader
    arguments = [bootstrap, TOPIC, str(PRODUCER_COUNT), str(RECORD_COUNT)]
    with subprocess.Popen(
        [find_java(), "-cp", ".build/clients/kafka/*", CLIENT_SOURCE, *arguments],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as producers:
        require(producers.stdout and b"connected\n" in producers.stdout, "the producers exited")
        if not IS_CONTROL:
            cluster.run_command("local", "pause-node", gateway_id)
            time.sleep(1)
            cluster.run_command("local", "resume-node", gateway_id)
        time.sleep(20)
        producers.communicate(timeout=120)
    indexes_by_producer: dict[str, list[int]] = {}
    for key in cluster.consume_lines("a", TOPIC, "%k"):
        producer, index = key.split(":")
        indexes_by_producer.setdefault(producer, []).append(int(index))
    require(len(indexes_by_producer) == PRODUCER_COUNT, "some producers stored no record")
    expected_indexes = list(range(RECORD_COUNT))
    wrong_count = sum(indexes != expected_indexes for indexes in indexes_by_producer.values())
    return f"{wrong_count} of {PRODUCER_COUNT} producers were reordered" if wrong_count else None


run_scenario(find_violation)
