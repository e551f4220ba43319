"""An idle Java producer without idempotence must keep its order after its region's pause.

It has written to one broker. Both brokers of its region are paused, and that one resumes 0.4 s
before the other. The producer writes to both 10 s later. With --control only the first is paused.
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
PRODUCER_COUNT = 20
RECORD_COUNT = 50
CLIENT_SOURCE = Path(__file__).with_name("idle-java-reordered-after-pause.d") / "SendBursts.java"


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 6)
    cluster.wait_until_in_sync(60)
    region = cluster.get_region("a")
    bootstrap = region["bootstrap"]
    metadata = Producer({"bootstrap.servers": bootstrap}).list_topics(TOPIC, 30)
    partitions = metadata.topics[TOPIC].partitions
    gateway_ids = {partition.leader for partition in partitions.values()}
    require(len(gateway_ids) > 1, f"topic {TOPIC} has only the gateways {gateway_ids}")
    brokers = sorted(region["brokers"], key=lambda broker: broker["id"] != partitions[0].leader)
    broker_pids = [broker["pid"] for broker in (brokers[:1] if IS_CONTROL else brokers)]
    arguments = [bootstrap, TOPIC, str(PRODUCER_COUNT), str(RECORD_COUNT)]
    with subprocess.Popen(
        [find_java(), "-cp", ".build/clients/kafka/*", CLIENT_SOURCE, *arguments],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as producers:
        require(producers.stdout and b"connected\n" in producers.stdout, "the producers exited")
        for pid in broker_pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(1.5)
        for pid in broker_pids:
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.4)
        time.sleep(10)
        producers.communicate(timeout=120)
    indexes_by_stream: dict[tuple[str, str], list[int]] = {}
    lines = cluster.consume_lines("a", TOPIC, "%p:%k")
    require(len(lines) >= PRODUCER_COUNT * RECORD_COUNT, f"read only {len(lines)} records")
    for line in lines:
        partition, producer, index = line.split(":")
        indexes_by_stream.setdefault((producer, partition), []).append(int(index))
    wrong_orders = [order for order in indexes_by_stream.values() if order != sorted(set(order))]
    if not wrong_orders:
        return None
    return f"{len(wrong_orders)} producer-partition pairs were reordered: {wrong_orders[0]}"


run_scenario(find_violation)
