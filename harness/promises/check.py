#!/usr/bin/env python3
"""Checks the histories in a directory against the promises. Exits with 1 on any violation."""

import argparse
import array
import functools
import gc
import itertools
import multiprocessing
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from availability import AvailabilityChecker
from events import SHARDS, Events, Findings, Send, read_events
from operations import OperationsChecker
from outages import Outages
from retries import Anomaly, RetryChecker, may_have_timed_out
from safety import SafetyChecker, check_sends
from transaction_rules import check_transactions
from waits import format_episodes


class ShardResult(NamedTuple):
    findings: Findings
    acknowledged_ids: Sequence[int]
    stored_ids: Sequence[int]
    retry_anomalies: list[Anomaly]
    timed_out_sends: list[Send]


def check_partitions(events: Events) -> ShardResult:
    """Applies the rules that concern one partition at a time."""
    findings = Findings()
    safety = SafetyChecker(events, findings)
    safety.check_all()
    AvailabilityChecker(events, Outages(events), findings).check_partitions(safety.acks)
    acknowledged_ids = array.array("q", (ack.record_id for ack in events.acks))
    stored_ids = array.array("q", safety.list_stored_ids())
    timed_out = list(filter(may_have_timed_out, [*events.acks, *events.failures]))
    return ShardResult(findings, acknowledged_ids, stored_ids, safety.retry_anomalies, timed_out)


def check_shard(directory: Path, shard: str) -> ShardResult:
    return check_partitions(read_events(directory, shard))


def check_cluster(events: Events, results: list[ShardResult]) -> Findings:
    """Merges the shards' results, and applies the rules that span partitions."""
    findings = Findings()
    for result in results:
        findings.merge_findings(result.findings)
    if not findings.counts["acknowledged"] or not events.probes:
        findings.add_violation("empty_history", "expected acknowledgements and probes")
    acknowledged_ids = itertools.chain.from_iterable(result.acknowledged_ids for result in results)
    stored_ids = itertools.chain.from_iterable(result.stored_ids for result in results)
    check_sends(events, acknowledged_ids, stored_ids, findings)
    outages = Outages(events)
    RetryChecker(events, outages, findings).check_anomalies(
        (anomaly for result in results for anomaly in result.retry_anomalies),
        (send for result in results for send in result.timed_out_sends),
    )
    availability = AvailabilityChecker(events, outages, findings)
    availability.check_failed_sends()
    OperationsChecker(events, outages, findings).check_all()
    impaired = set().union(*outages.impaired.values())
    findings.counts.update(
        seconds=len(outages.seconds),
        seconds_one_region_impaired=len(impaired - outages.no_majority),
        seconds_without_healthy_majority=len(outages.no_majority),
        seconds_eviction_checked=len(availability.find_eviction_seconds()),
        region_seconds_isolated=sum(map(len, outages.isolated.values())),
        elections=sum(max(counts) - min(counts) for counts in events.elections.values()),
    )
    return findings


def format_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{name}={count}" for name, count in sorted(counts.items())) or "none"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    # Tens of millions of tuples without cycles: collecting would take most of the time.
    gc.disable()
    with multiprocessing.Pool(maxtasksperchild=1) as pool:
        results = pool.map_async(functools.partial(check_shard, directory), SHARDS, chunksize=1)
        events = read_events(directory, shard="")
        findings = check_cluster(events, results.get())
    check_transactions(directory, findings)
    print("Faults:", format_counts(Counter(fault.name for fault in events.faults)))
    print("Client errors:", format_counts(events.errors))
    print("Counts:", format_counts(findings.counts))
    print("Maxima:", format_counts(findings.maxima))
    print("Expected failures (known issues):", format_counts(findings.expected_failures))
    print("Violations:", format_counts(findings.violations))
    print(*format_episodes(findings.waits, events.faults), *sorted(findings.examples), sep="\n")
    return 1 if findings.violations else 0


if __name__ == "__main__":
    sys.exit(main())
