#!/usr/bin/env python3
"""Overloads the links between regions on real TCP, and reports the goodput. Needs root.

Exits with 1 if the goodput is below 90% of the links' capacity, a leader changes, a member is
evicted or a proposal fails. See docs/benchmarking.md.
"""

import argparse
import gzip
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from bisect import bisect_left
from collections import defaultdict
from pathlib import Path
from statistics import mean
from typing import Any

from workload import HARNESS_DIRECTORY, Workload

WORKLOAD_FILE = HARNESS_DIRECTORY.parent / "workloads/overloaded-links.properties"
BASE_LOAD_FACTOR = 0.6
MIN_GOODPUT = 0.9
# Each produced byte crosses two of the six directed links.
LINKS_PER_PRODUCED_BYTE = 2 / 6
# Of the log-normal sizes with the default size.sigma.
MEAN_TO_MEDIAN_RATIO = 1.032
TIMELINE_INTERVAL_S = 3
EVENT_PATTERN = re.compile(
    r"T(\S{10})\S* .*Node ((\d+) (?:judges node \3 (?:slow|degraded)|lost its session).*)"
)
REACTION_COUNTERS = ("elections_won_total", "evicted_members_total", "failed_proposals_total")


class BrokerMetrics:
    """The scrapes of metrics.py. Times are in seconds since start_epoch_s."""

    def __init__(self, files: list[Path], start_epoch_s: float) -> None:
        self._start_epoch_s = start_epoch_s
        self._scrapes: dict[str, list[dict[str, Any]]] = defaultdict(list)
        for file in sorted(files):
            for line in file.read_text().splitlines():
                scrape = json.loads(line)
                self._scrapes[scrape["address"]].append(scrape)

    def list_values(self, name: str, second: float) -> list[float]:
        """Returns each broker's value, interpolated between its scrapes."""
        epoch_s = self._start_epoch_s + second
        values = []
        for scrapes in self._scrapes.values():
            index = bisect_left(scrapes, epoch_s, 1, len(scrapes) - 1, key=lambda s: s["epoch_s"])
            earlier, later = scrapes[index - 1 : index + 1]
            weight = min(
                1, (epoch_s - earlier["epoch_s"]) / (later["epoch_s"] - earlier["epoch_s"])
            )
            first, last = (scrape["values"][name] for scrape in (earlier, later))
            values.append(first + weight * (last - first))
        return values

    def compute_increase(self, name: str, start_s: float, end_s: float) -> float:
        return sum(self.list_values(name, end_s)) - sum(self.list_values(name, start_s))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--load-factor", type=float, default=1.5, help="times the capacity")
    parser.add_argument("--overload-s", type=int, default=120)
    parser.add_argument(
        "--recovery-s",
        type=int,
        default=30,
        help=f"at {BASE_LOAD_FACTOR} times the capacity, after the overload",
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--system", default="stretchlog", help="or stretchlog-plaintext")
    parser.add_argument("--broker-heap", default="2g")
    parser.add_argument("--timeline", action="store_true", help="print the brokers' metrics")
    parser.add_argument("--log-dir", type=Path, help="where to keep the logs")
    return parser.parse_args()


def compute_capacity(workload: Workload) -> float:
    """Returns the messages per second whose values alone would fill the links."""
    link_bytes_per_second = workload.get_number("link.mbit") * 1e6 / 8
    message_bytes = MEAN_TO_MEDIAN_RATIO * workload.get_number("size.median")
    return link_bytes_per_second / LINKS_PER_PRODUCED_BYTE / message_bytes


def run_workload(options: argparse.Namespace, workload: Workload, directory: Path) -> None:
    # A burst ends its period, so the warm-up is as long as the recovery that the next period holds.
    warmup_s = max(options.recovery_s, int(workload.get_number("warmup.s")))
    values = {
        "rate": BASE_LOAD_FACTOR * compute_capacity(workload),
        "warmup.s": warmup_s,
        "duration.s": options.overload_s + options.recovery_s,
        "burst.every.s": warmup_s + options.overload_s,
        "burst.length.s": options.overload_s,
        "burst.factor": options.load_factor / BASE_LOAD_FACTOR,
    }
    command = [
        str(HARNESS_DIRECTORY / "compare.py"),
        str(WORKLOAD_FILE),
        options.system,
        *(f"--set={assignment}" for assignment in options.set),
        *(f"--set={key}={value}" for key, value in values.items()),
        f"--broker-heap={options.broker_heap}",
        "--load-heap=1g",
        "--record-metrics",
        "--keep-logs",
        f"--report-dir={directory}",
    ]
    environment = {**os.environ, "TMPDIR": str(directory)}
    subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=False)


def read_metrics(directory: Path, warmup_s: int) -> BrokerMetrics:
    with gzip.open(next(directory.glob("*/output/load-*.json.gz"))) as shard_output:
        start_epoch_s = json.load(shard_output)["start_epoch_ms"] / 1000 + warmup_s
    return BrokerMetrics(list(directory.glob("*/output/metrics-*.jsonl")), start_epoch_s)


def print_timeline(metrics: BrokerMetrics, capacity: float, end_s: int) -> None:
    for second in range(0, end_s + 1, TIMELINE_INTERVAL_S):
        interval = (second - TIMELINE_INTERVAL_S, second)
        record_count = metrics.compute_increase("produced_records_total", *interval)
        pending_bytes = metrics.list_values("pending_proposal_bytes", second)
        print(
            f"{second:4} s: goodput {record_count / TIMELINE_INTERVAL_S / capacity:.2f},",
            f"elections {metrics.compute_increase('elections_won_total', *interval):.0f},",
            f"snapshots {metrics.compute_increase('installed_snapshots_total', *interval):.0f},",
            "pending MB",
            *(f"{byte_count / 1e6:.1f}" for byte_count in pending_bytes),
        )


def summarize_run(
    options: argparse.Namespace, metrics: BrokerMetrics, capacity: float
) -> dict[str, float]:
    end_s = options.overload_s + options.recovery_s
    overload_count = metrics.compute_increase("produced_records_total", 0, options.overload_s)
    recovery_count = metrics.compute_increase("produced_records_total", options.overload_s, end_s)
    offered_count = capacity * (
        options.load_factor * options.overload_s + BASE_LOAD_FACTOR * options.recovery_s
    )
    max_recovery_count = min(capacity * options.recovery_s, offered_count - overload_count)
    return {
        "overload_goodput": round(overload_count / options.overload_s / capacity, 3),
        "recovery_goodput": round(recovery_count / max_recovery_count, 3),
        **{
            name: round(metrics.compute_increase(name, 0, end_s))
            for name in (
                *REACTION_COUNTERS,
                "installed_snapshots_total",
                "ended_peer_sessions_total",
            )
        },
    }


def summarize_links(report: dict[str, Any], capacity_bytes: float) -> dict[str, float]:
    """capacity_bytes is what one link could have carried in the measured window."""
    links = report["run"]["description"]["links"].values()
    drop_count = sum(link["queue_drops"] for link in links)
    packet_count = drop_count + sum(link["packets"] for link in links)
    return {
        "link_utilization": round(mean(link["bytes"] for link in links) / capacity_bytes, 3),
        "dropped_packet_share": round(drop_count / packet_count, 3),
    }


def list_health_events(directory: Path) -> list[str]:
    """Returns the nodes' judgements of themselves, and their lost sessions."""
    text = "".join(file.read_text() for file in directory.glob("*/logs/?-*.log"))
    return sorted(" ".join(match.groups()[:2]) for match in EVENT_PATTERN.finditer(text))


def main() -> int:
    options = parse_options()
    workload = Workload(WORKLOAD_FILE, assignments=options.set)
    capacity = compute_capacity(workload)
    with tempfile.TemporaryDirectory(prefix="overload-") as directory_name:
        directory = Path(directory_name)
        run_workload(options, workload, directory)
        if options.log_dir:
            shutil.copytree(directory, options.log_dir, ignore=shutil.ignore_patterns("*.socket"))
        report = json.loads((directory / f"{options.system}-1.json").read_text())
        metrics = read_metrics(directory, int(report["workload"]["warmup.s"]))
        events = list_health_events(directory)
    if options.timeline:
        print(*events, sep="\n")
        print_timeline(metrics, capacity, options.overload_s + options.recovery_s)
    summary = summarize_run(options, metrics, capacity)
    link_bytes_per_second = workload.get_number("link.mbit") * 1e6 / 8
    duration_s = options.overload_s + options.recovery_s
    summary |= summarize_links(report, link_bytes_per_second * duration_s)
    check = report["check"]
    print(json.dumps({**summary, "verdict": check["verdict"], "violations": check["violations"]}))
    has_goodput = min(summary["overload_goodput"], summary["recovery_goodput"]) >= MIN_GOODPUT
    has_reaction = any(summary[name] for name in REACTION_COUNTERS)
    return 0 if has_goodput and not has_reaction and not check["violations"] else 1


if __name__ == "__main__":
    sys.exit(main())
