"""Idempotent librdkafka must keep running although a batch overtakes its predecessor.

With --control no thread stalls.
"""

import time

from lib.acceptance import Cluster
from lib.overtaken_batch import PRODUCER_COUNT, is_late_refusal, produce_to_recreated_topic
from lib.scenario import IS_CONTROL, run_scenario


def stall_after_refusal(log_text: bytes) -> None:
    if not IS_CONTROL and is_late_refusal(log_text):
        time.sleep(1)


def find_violation(cluster: Cluster) -> str | None:
    count = produce_to_recreated_topic(cluster, lambda: stall_after_refusal).fatal_count
    return f"{count} of {PRODUCER_COUNT} producers stopped with a fatal error" if count else None


run_scenario(find_violation)
