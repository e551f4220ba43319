"""librdkafka must keep its position if a ListOffsets response of an earlier assignment arrives late.

The gateway pauses, so that the request stays unanswered while the partition is assigned again.
With --control the response arrives before that assignment.
"""

import os
import signal
import time

from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
RECORD_COUNT = 100
START_OFFSET = 90


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    require(cluster.produce_lines("a", TOPIC, range(RECORD_COUNT), 60), "the writes have failed")
    region = cluster.get_region("a")
    consumer = Consumer({"bootstrap.servers": region["bootstrap"], "group.id": "readers"})
    # Opens the connection. A fetch would cache the log start, and make ListOffsets unnecessary.
    consumer.get_watermark_offsets(TopicPartition(TOPIC, 0), timeout=30)

    pids = [] if IS_CONTROL else [broker["pid"] for broker in region["brokers"]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    consumer.assign([TopicPartition(TOPIC, 0, OFFSET_BEGINNING)])
    time.sleep(1.5)
    consumer.unassign()
    consumer.assign([TopicPartition(TOPIC, 0, START_OFFSET)])
    time.sleep(0.5)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)

    offsets: list[int] = []
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        if (message := consumer.poll(0.2)) is not None and not message.error():
            offsets.append(message.offset())
    require(offsets, "no record was delivered after the last assignment")
    if min(offsets) >= START_OFFSET:
        return None
    return f"offset {min(offsets)} was delivered after an assignment at {START_OFFSET}"


run_scenario(find_violation, "--brokers-per-region", 1)
