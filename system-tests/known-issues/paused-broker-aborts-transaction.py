"""A broker's pause must not shorten the timeout of a transaction that starts at its end.

All clocks are right. The producers' broker is paused for 8 s, and their transactions start 0.3 s
before it resumes. They commit 6 s later, and their timeout is 10 s, as in Kafka Streams.
With --control the pause takes 1 s.
"""

import os
import signal
import time

from confluent_kafka import KafkaException, Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

PAUSE_S = 1 if IS_CONTROL else 8
TIMEOUT_S = 10
DURATION_S = 6
PRODUCER_COUNT = 10
PAUSE_COUNT = 3


def create_producer(bootstrap: str, transactional_id: str) -> Producer:
    producer = Producer(
        {
            "bootstrap.servers": bootstrap,
            "transactional.id": transactional_id,
            "transaction.timeout.ms": TIMEOUT_S * 1000,
            "log_level": 0,
        }
    )
    producer.init_transactions(60)
    producer.list_topics("events", 30)
    producer.begin_transaction()
    producer.produce("events", b"first")
    producer.commit_transaction(30)
    return producer


def count_early_aborts(bootstrap: str, broker_pid: int) -> int:
    producers = [create_producer(bootstrap, f"job-{index}") for index in range(PRODUCER_COUNT)]
    time.sleep(2)
    os.kill(broker_pid, signal.SIGSTOP)
    try:
        time.sleep(PAUSE_S - 0.3)
        start_time = time.monotonic()
        for producer in producers:
            producer.begin_transaction()
            producer.produce("events", b"second")
        time.sleep(0.3)
    finally:
        os.kill(broker_pid, signal.SIGCONT)
    time.sleep(DURATION_S - 0.3)
    abort_count = 0
    for producer in producers:
        try:
            producer.commit_transaction(30)
        except KafkaException as error:
            elapsed_s = time.monotonic() - start_time
            require(elapsed_s < TIMEOUT_S, f"a commit has ended after {elapsed_s:.1f} s")
            print(f"{error.args[0].name()} after {elapsed_s:.1f} s")
            abort_count += 1
    return abort_count


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    region = cluster.get_region("c")
    abort_counts = []
    for _ in range(PAUSE_COUNT):
        abort_counts.append(count_early_aborts(region["bootstrap"], region["brokers"][0]["pid"]))
        cluster.wait_until_in_sync(120)
    if not any(abort_counts):
        return None
    return f"of {PRODUCER_COUNT} transactions per pause, {abort_counts} are aborted before their timeout of {TIMEOUT_S} s"


run_scenario(find_violation, "--brokers-per-region", 1)
