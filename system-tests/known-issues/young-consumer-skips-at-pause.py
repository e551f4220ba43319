"""A kafka-python consumer must not skip records if its broker pauses before its first commit.

Each consumer has its own group, and the defaults: a session timeout of 10 s, and the latest offset
if none is committed. A long commit interval stands for their first 5 s.
With --control the pause begins after the first commits.
"""

import logging
import os
import signal
import threading
import time

from kafka import KafkaConsumer

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
CONSUMER_COUNT = 12
PAUSE_S = 27
RECORD_COUNT = 20
COMMIT_INTERVAL_MS = 5_000 if IS_CONTROL else 600_000


def consume_records(bootstrap: str, group_id: str, values: set[bytes]) -> None:
    consumer = KafkaConsumer(
        TOPIC,
        bootstrap_servers=bootstrap,
        group_id=group_id,
        auto_commit_interval_ms=COMMIT_INTERVAL_MS,
    )
    for record in consumer:
        values.add(record.value)


def find_violation(cluster: Cluster) -> str | None:
    logging.disable(logging.CRITICAL)
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    region = cluster.get_region("a")
    value_sets: list[set[bytes]] = [set() for _ in range(CONSUMER_COUNT)]
    for index, values in enumerate(value_sets):
        arguments = (region["bootstrap"], f"group-{index}", values)
        threading.Thread(target=consume_records, args=arguments, daemon=True).start()

    def have_all_read(value: str) -> bool:
        require(cluster.produce_lines("a", TOPIC, [value], 60), "a write failed")
        time.sleep(0.2)
        return all(value.encode() in values for values in value_sets)

    wait_until(lambda: have_all_read("first"), 60, "each consumer has a position")
    time.sleep(12 if IS_CONTROL else 0)
    pid = region["brokers"][0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    threading.Timer(PAUSE_S, os.kill, (pid, signal.SIGCONT)).start()
    for index in range(RECORD_COUNT):
        require(cluster.produce_lines("a", TOPIC, [index], 60), "a write failed")
        time.sleep(1.5)
    wait_until(lambda: have_all_read("last"), 120, "each consumer reads again")
    expected = {str(index).encode() for index in range(RECORD_COUNT)}
    count = sum(not expected <= values for values in value_sets)
    return f"{count} of {CONSUMER_COUNT} consumers skipped records" if count else None


run_scenario(find_violation)
