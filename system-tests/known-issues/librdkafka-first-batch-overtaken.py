"""Idempotent librdkafka must not report a batch as delivered that its successor has overtaken.

With --control no thread stalls, and no producer may stop either.
"""

import threading
import time
from collections.abc import Callable

from lib.acceptance import Cluster, require
from lib.overtaken_batch import TOPIC, is_late_refusal, produce_to_recreated_topic
from lib.scenario import IS_CONTROL, run_scenario

MAX_STALL_S = 5


class ThreadStall:
    """Requeues one refused batch just before the client handles its successor's success."""

    def __init__(self) -> None:
        self.partition_label: bytes | None = None
        self.success_event = threading.Event()

    def handle_log(self, text: bytes) -> None:
        """A result is logged after its batch has left the in-flight count, and before its effect."""
        if IS_CONTROL or self.success_event.is_set():
            return
        if self.partition_label is None:
            if is_late_refusal(text):
                self.partition_label = text[text.index(TOPIC.encode()) : text.index(b"MessageSet")]
                self.success_event.wait(MAX_STALL_S)
                self.success_event.set()
        elif self.partition_label in text and (b") delivered" in text or b"duplicate seq" in text):
            self.success_event.set()
            time.sleep(0.2)


def find_violation(cluster: Cluster) -> str | None:
    stalls: list[ThreadStall] = []

    def create_log_callback() -> Callable[[bytes], None]:
        stalls.append(ThreadStall())
        return stalls[-1].handle_log

    report_count, false_values, fatal_count = produce_to_recreated_topic(
        cluster, create_log_callback
    )
    stall_count = sum(stall.partition_label is not None for stall in stalls)
    require(IS_CONTROL or stall_count, "no producer's thread stalled")
    summary = (
        f"{len(false_values)} of {report_count} delivered records are not at their offsets "
        f"{false_values[:3]}, and {fatal_count} of {stall_count} stalled producers stopped"
    )
    print(summary)
    return summary if false_values or (IS_CONTROL and fatal_count) else None


run_scenario(find_violation)
