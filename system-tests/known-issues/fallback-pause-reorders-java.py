"""Behind HAProxy, a pause of 3 s must not reorder Java's records while another broker is down.

The producers, which lack idempotence, have fetched their metadata before the partition's gateway
exits, and send their first records afterwards. With --control they start after that exit.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, find_java, require
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
PRODUCER_COUNT = 12
PAUSE_S = 3
CLIENT_SOURCE = Path(__file__).with_name("proxy-failback-reorders-java.d") / "SendAfterIdle.java"


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    cluster.wait_until_in_sync(60)
    region = cluster.get_region("a")
    metadata = Producer({"bootstrap.servers": region["bootstrap"]}).list_topics(TOPIC, 30)
    gateway_id = metadata.topics[TOPIC].partitions[0].leader
    brokers = region["brokers"]
    backup = brokers[([broker["id"] for broker in brokers].index(gateway_id) + 1) % len(brokers)]
    if IS_CONTROL:
        cluster.run_command("local", "kill-node", "--hold", gateway_id)
    arguments = [region["bootstrap"], TOPIC, str(PRODUCER_COUNT)]
    with subprocess.Popen(
        [find_java(), "-cp", ".build/clients/streams/*", CLIENT_SOURCE, *arguments],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        bufsize=0,
    ) as producers:
        assert producers.stdin and producers.stdout
        require(producers.stdout.readline() == b"connected\n", "the producers exited")
        if not IS_CONTROL:
            cluster.run_command("local", "kill-node", "--hold", gateway_id)
        time.sleep(12)
        producers.stdin.write(b"\n")
        time.sleep(6)
        os.kill(backup["pid"], signal.SIGSTOP)
        time.sleep(PAUSE_S)
        os.kill(backup["pid"], signal.SIGCONT)
        time.sleep(8)
        record_count = int(producers.communicate(timeout=120)[0])
    indexes_by_producer: dict[str, list[int]] = {}
    for value in cluster.consume_lines("b", TOPIC):
        producer, index = value.split(":")
        indexes_by_producer.setdefault(producer, []).append(int(index))
    require(len(indexes_by_producer) == PRODUCER_COUNT, "some producers stored no record")
    expected_indexes = list(range(record_count))
    wrong_count = sum(indexes != expected_indexes for indexes in indexes_by_producer.values())
    return f"{wrong_count} of {PRODUCER_COUNT} producers were reordered" if wrong_count else None


run_scenario(find_violation, "--load-balancer", "--brokers-per-region", 3)
