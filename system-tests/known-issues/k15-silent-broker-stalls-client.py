"""A kafka-python producer must write within 15 s while one broker of its region is paused. --control pauses none."""

import time

from kafka import KafkaProducer

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 6


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", PARTITION_COUNT)
    cluster.wait_until_in_sync(60)
    producer = KafkaProducer(
        bootstrap_servers=cluster.get_region("a")["bootstrap"], acks="all", retries=100
    )
    for index in range(PARTITION_COUNT):
        producer.send("events", b"before", partition=index).get(60)
    if not IS_CONTROL:
        cluster.run_command("local", "pause-node", 1)
    futures = [
        producer.send("events", b"after", partition=index) for index in range(PARTITION_COUNT)
    ]
    time.sleep(15)
    waiting_count = sum(not future.succeeded() for future in futures)
    producer.close(0)
    return (
        f"{waiting_count} of {PARTITION_COUNT} sends are not acknowledged after 15 s"
        if waiting_count
        else None
    )


run_scenario(find_violation)
