"""A partition without a quorum must not stop a group's members from reading their other partitions.

Each group has a default member in region a and one in region c, and valid offsets. One of region b's
two brokers is down, and region c is then isolated, so half of the partitions have no quorum. The
groups' coordinators keep theirs. With --control no broker of region b is down. --long observes
them beyond the 5 minutes that follow an eviction.
"""

import itertools
import os
import subprocess
import sys
import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 12
OBSERVATION_S = 330 if "--long" in sys.argv else 70
MAX_GAP_S = 15
SESSION_TIMEOUT_S = 45
DRIVERS = "system-tests/clients"


def create_commands(bootstrap: str, topic: str) -> dict[str, list[str]]:
    """Each driver uses the topic's name as its group id."""
    arguments = ["consume", bootstrap, topic]
    java = [find_java(), "-Xmx96m", "-XX:TieredStopAtLevel=1", "-cp"]
    return {
        "java": [*java, ".build/clients/classes:.build/clients/kafka/*", "JavaClient", *arguments],
        "librdkafka": [".build/clients/tools/bin/kcat", "-b", bootstrap, "-u", "-G", topic, topic],
        "kafka-python": ["/usr/bin/python3", f"{DRIVERS}/kafka_python_client.py", *arguments],
        "kafkajs": ["node", f"{DRIVERS}/kafkajs_client.js", *arguments],
        "sarama": [".build/clients/sarama_client", *arguments],
    }


class Member:
    def __init__(self, cluster: Cluster, name: str, command: list[str]) -> None:
        self.delivery_times: list[float] = []
        self.error_path = cluster.directory / f"{name}.err"
        with self.error_path.open("w") as error_output:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=error_output,
                env={**os.environ, "NODE_PATH": ".build/clients/node_modules"},
            )
        threading.Thread(target=self.read_output, daemon=True).start()

    def read_output(self) -> None:
        for line in self.process.stdout or []:
            if line.endswith(b"value\n"):
                self.delivery_times.append(time.time())

    def get_max_gap_s(self, start_s: float, end_s: float) -> float:
        times = [time_s for time_s in self.delivery_times if start_s < time_s < end_s]
        pairs = itertools.pairwise([start_s, *times, end_s])
        return max(later - earlier for earlier, later in pairs)


def select_group_id(bootstrap: str, library: str, address: str) -> str:
    """Returns an id whose offsets shard has its replica of the region at `address`."""
    connection = Connection(bootstrap)
    candidates = (f"{library}-{index}" for index in range(100))
    return next(name for name in candidates if connection.find_coordinator(name) == address)


def find_violation(cluster: Cluster) -> str | None:
    bootstraps = {region: cluster.get_region(region)["bootstrap"] for region in "abc"}
    config = {"bootstrap.servers": bootstraps["a"], "log_level": 0}
    brokers = Producer({**config, "bootstrap.servers": bootstraps["b"]}).list_topics().brokers
    region_addresses = bootstraps["b"].split(",")
    surviving, stopped = (b for b in brokers.values() if f"{b.host}:{b.port}" in region_addresses)
    topics = {
        library: select_group_id(bootstraps["b"], library, f"{surviving.host}:{surviving.port}")
        for library in create_commands("", "")
    }
    for topic in topics.values():
        cluster.run_command("topic", "create", topic, "--partitions", PARTITION_COUNT)
        offsets = [TopicPartition(topic, index, 0) for index in range(PARTITION_COUNT)]
        Consumer({**config, "group.id": topic}).commit(offsets=offsets, asynchronous=False)
    metadata = Producer({**config, "bootstrap.servers": bootstraps["b"]}).list_topics()
    available_partitions = [
        (topic, index)
        for topic in topics.values()
        for index, partition in metadata.topics[topic].partitions.items()
        if partition.leader == surviving.id
    ]
    all_partitions = list(itertools.product(topics.values(), range(PARTITION_COUNT)))
    producer = Producer({**config, "enable.idempotence": True})

    def produce_for(duration_s: float, partitions: list[tuple[str, int]]) -> None:
        deadline_s = time.time() + duration_s
        while time.time() < deadline_s:
            for topic, index in partitions:
                producer.produce(topic, "value", partition=index)
            require(producer.flush(MAX_GAP_S) == 0, "a partition with a quorum took no write")
            time.sleep(0.2)

    members = {
        (library, region): Member(
            cluster, f"{library}-{region}", create_commands(bootstraps[region], topic)[library]
        )
        for library, topic in topics.items()
        for region in "ac"
    }

    def are_all_reading() -> bool:
        produce_for(3, all_partitions)
        now_s = time.time()
        return all(member.get_max_gap_s(now_s - 3, now_s) < 2 for member in members.values())

    try:
        wait_until(are_all_reading, 90, "all members read")
        if not IS_CONTROL:
            cluster.run_command("local", "kill-node", "--hold", stopped.id)
        produce_for(8, available_partitions)
        isolation_s = time.time()
        cluster.run_command("local", "isolate", "c")
        start_s = time.time()
        produce_for(OBSERVATION_S, available_partitions)
        stalls = []
        for library in topics:
            member = members[library, "a"]
            gap_s = member.get_max_gap_s(start_s, start_s + OBSERVATION_S)
            was_reading = member.get_max_gap_s(isolation_s - 5, isolation_s) < 4
            print(f"{library}: longest gap {gap_s:.1f} s; read before the isolation: {was_reading}")
            # A member that owned no partition with a quorum may have to wait for the takeover.
            if gap_s > MAX_GAP_S + (0 if was_reading else SESSION_TIMEOUT_S):
                stalls.append(f"{library} for {gap_s:.0f} s")
    finally:
        for member in members.values():
            member.process.kill()
    return f"region a's members have read nothing: {', '.join(stalls)}" if stalls else None


run_scenario(find_violation, "--brokers-per-region", 2)
