"""librdkafka without idempotence must keep its order if it was idle during a broker's degradation.

Each producer learns of the substitutes on a connection that stays open, and first writes after the
recovery, while one substitute pauses briefly. With --control it also writes one record to each
substitute during the degradation, which makes the brokers keep it there.
"""

import os
import signal
import threading
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient

from lib.acceptance import Cluster, require, wait_until
from lib.default_producers import PARTITION_COUNT, PRODUCER_COUNT, count_anomalies
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
TOPIC_COUNT = 4
PAUSE_COUNT = 8
PAUSE_S = 0.5
RECORD_COUNT = 240


def pause_process(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(PAUSE_S)
    os.kill(pid, signal.SIGCONT)


def get_gateway_ids(client: AdminClient | Producer, topic: str) -> dict[int, int]:
    partitions = client.list_topics(topic, 30).topics[topic].partitions
    return {index: partition.leader for index, partition in partitions.items()}


def open_connections(producers: list[Producer], partitions: list[int]) -> None:
    for producer in producers:
        for partition in partitions:
            producer.produce(TOPIC, "", partition=partition)
    require(not any(producer.flush(30) for producer in producers), "a first write timed out")


def find_violation(cluster: Cluster) -> str | None:
    topics = [f"{TOPIC}-{index}" for index in range(TOPIC_COUNT)]
    for topic in TOPIC, *topics:
        cluster.run_command("topic", "create", topic, "--partitions", PARTITION_COUNT)
    degraded, *substitutes = cluster.get_region("a")["brokers"]
    addresses = cluster.get_region("a")["bootstrap"].split(",")[1:]
    settings = {"bootstrap.servers": ",".join(addresses), "log_level": 0}
    observer = AdminClient(settings | {"client.id": "observer"})
    time.sleep(8)
    partitions_by_gateway = {id: index for index, id in get_gateway_ids(observer, TOPIC).items()}
    own_partitions = [partitions_by_gateway[substitute["id"]] for substitute in substitutes]

    for _ in range(PAUSE_COUNT):
        pause_process(degraded["pid"])
        time.sleep(0.1)
    producers = [Producer(settings) for _ in range(PRODUCER_COUNT)]
    if IS_CONTROL:
        open_connections(producers, own_partitions)
    for producer in producers:
        for topic in TOPIC, *topics:
            require(degraded["id"] not in get_gateway_ids(producer, topic).values(), "not degraded")
    wait_until(
        lambda: degraded["id"] in get_gateway_ids(observer, TOPIC).values(), 120, "the recovery"
    )
    time.sleep(2)

    open_connections(producers, own_partitions)
    threading.Thread(target=pause_process, args=[substitutes[0]["pid"]]).start()
    sent_values = set()
    for index in range(RECORD_COUNT):
        for producer_index, producer in enumerate(producers):
            sent_values.add(value := f"{producer_index}:{index}")
            for topic in topics:
                producer.produce(topic, value, partition=index % PARTITION_COUNT)
        time.sleep(0.005)
    require(not any(producer.flush(60) for producer in producers), "a write timed out")
    count = sum(
        count_anomalies(sent_values, cluster.consume_lines("b", topic)).reordered_count
        for topic in topics
    )
    return f"{count} of {len(sent_values) * TOPIC_COUNT} messages were reordered" if count else None


run_scenario(find_violation, "--brokers-per-region", 3)
