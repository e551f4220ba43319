"""A commit that librdkafka resends 7 s after a disconnection must not lower its offset.

Twelve assign() consumers commit rising offsets asynchronously while brokers are killed.
--control kills nothing.
"""

import struct
import threading
import time

from confluent_kafka import Consumer, TopicPartition

from lib.acceptance import Cluster, wait_until
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario

stop_event = threading.Event()
offsets = {f"group-{index}": -1 for index in range(12)}
decreases: list[str] = []


def commit_offsets(bootstrap: str, group: str) -> None:
    consumer = Consumer(
        {
            "bootstrap.servers": bootstrap,
            "group.id": group,
            "enable.auto.commit": False,
            "retry.backoff.ms": 7_000,
            "log_level": 0,
        }
    )
    consumer.assign([TopicPartition("orders", 0, 0)])
    offset = 0
    while not stop_event.is_set():
        offset += 1
        consumer.commit(offsets=[TopicPartition("orders", 0, offset)], asynchronous=True)
        consumer.poll(0.02)


def monitor_offset(bootstrap: str, group: str) -> None:
    connection = Connection(bootstrap)
    while not stop_event.wait(0.005):
        try:
            error_code, offset, _ = connection.fetch_offset(group, "orders")
        except (OSError, struct.error):
            connection = Connection(bootstrap)
            continue
        if error_code == 0:
            if offset < offsets[group]:
                decreases.append(f"{group}: {offsets[group]} -> {offset}")
            offsets[group] = offset


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "orders", "--partitions", 1)
    threads = [
        threading.Thread(target=task, args=(bootstrap, group))
        for task, bootstrap in [
            (commit_offsets, cluster.get_region("a")["bootstrap"]),
            (monitor_offset, cluster.get_region("b")["bootstrap"]),
        ]
        for group in offsets
    ]
    for thread in threads:
        thread.start()
    try:
        wait_until(lambda: min(offsets.values()) > 0, 60, "every group has committed")
        for node_id in 1, 2, 1, 2:
            if not IS_CONTROL:
                cluster.run_command("local", "kill-node", node_id)
            time.sleep(15)
            if decreases:
                return f"committed offsets decreased: {decreases[:3]}"
        return None
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


run_scenario(find_violation)
