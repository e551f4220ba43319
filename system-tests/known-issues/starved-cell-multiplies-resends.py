"""Verdicts on two replicas that lack CPU time must not add to their load.

Two brokers that share their partitions are pinned to one core beside spinning processes. Substitutes
then forward to a degraded leader, or to none. Writes must wait, and may be resent at a change of
leader, but the resends must not outnumber the writes. --control pins nothing.
"""

import contextlib
import itertools
import os
import re
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from confluent_kafka import Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

TOPIC, PARTITION_COUNT, VALUE_BYTES, SEND_INTERVAL_S = "events", 100, 2_000, 0.002
SPINNER_COUNT, WARMUP_S, DURATION_S = 12, 15, 45


def write_records(bootstrap: str, counts: Counter[str], stop_event: threading.Event) -> None:
    def record_delivery(error: object, message: Any) -> None:
        counts["failed" if error else "acknowledged"] += 1
        counts["longest_wait_s"] = max(counts["longest_wait_s"], round(message.latency() or 0))

    producer = Producer({"bootstrap.servers": bootstrap, "linger.ms": 0, "log_level": 0})
    for partition in itertools.cycle(range(PARTITION_COUNT)):
        producer.produce(
            TOPIC, os.urandom(VALUE_BYTES), partition=partition, on_delivery=record_delivery
        )
        producer.poll(0)
        if stop_event.wait(SEND_INTERVAL_S):
            break
    counts["failed"] += producer.flush(60)


@contextlib.contextmanager
def starve_brokers(brokers: list[Any]) -> Iterator[None]:
    all_cpus = os.sched_getaffinity(0)

    def pin_brokers(cpus: set[int]) -> None:
        for broker in brokers:
            for thread in Path(f"/proc/{broker['pid']}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cpus)

    command = ["taskset", "-c", str(max(all_cpus)), sys.executable, "-c", "while True: pass"]
    # Linux divides a core among sessions first.
    spinners = [subprocess.Popen(command, start_new_session=True) for _ in range(SPINNER_COUNT)]
    try:
        pin_brokers({max(all_cpus)})
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
        pin_brokers(all_cpus)


def sum_metric(brokers: list[Any], name: str) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    total = 0.0
    for broker in brokers:
        with opener.open(broker["monitoringUrl"] + "/metrics", timeout=30) as response:
            text = response.read().decode()
        total += sum(map(float, re.findall(rf"^stretchlog_{name}\S* (\S+)$", text, re.MULTILINE)))
    return total


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    cluster.wait_until_in_sync(60)
    regions = [cluster.get_region(name) for name in "abc"]
    starved = [region["brokers"][0] for region in regions[1:]]
    substitutes = [region["brokers"][1] for region in regions]
    counts: list[Counter[str]] = [Counter() for _ in regions]
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        writers = [
            executor.submit(write_records, region["bootstrap"], region_counts, stop_event)
            for region, region_counts in zip(regions, counts, strict=True)
        ]
        try:
            time.sleep(WARMUP_S)
            with contextlib.nullcontext() if IS_CONTROL else starve_brokers(starved):
                time.sleep(DURATION_S)
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
    resent_count = sum_metric(substitutes, "resent_proposals_total")
    batch_count = sum_metric(substitutes, "produced_batches_total")
    require(batch_count, "the substitutes have stored nothing")
    summary = (
        f"the substitutes resent {resent_count:.0f} proposals for {batch_count:.0f} batches;"
        f" {sum(count['failed'] for count in counts)} sends failed, and the longest wait was"
        f" {max(count['longest_wait_s'] for count in counts)} s"
    )
    print(summary)
    has_failed_send = any(count["failed"] for count in counts)
    return summary if has_failed_send or resent_count > batch_count else None


run_scenario(find_violation)
