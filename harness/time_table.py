#!/usr/bin/env python3
"""Prints where the time of a run on separate machines went, by phase, as Markdown tables.

It reads the files that `cluster.py run` has written on all machines, from one directory.
"""

import argparse
import gzip
import itertools
import json
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from histograms import HistogramMerger
from layout import REGIONS
from machine_run import RECORD_PREFIX
from sampler import TICK_NAMES
from workload import Workload

# Faults that are closer together start one phase.
MIN_PHASE_S = 5
LOOP_ROLES = ("client", "replica", "core")


@dataclass(frozen=True)
class Phase:
    name: str
    start_s: float
    end_s: float


class Samples:
    """The JSON lines of one recorder. Times are seconds from the start of the measured window."""

    def __init__(self, file: Path, start_epoch_s: float) -> None:
        # The recorder is killed, so the text after the last line end may be incomplete.
        lines = map(json.loads, file.read_text().split("\n")[:-1])
        self.rows: list[tuple[float, dict[str, float]]] = [
            (line["epoch_s"] - start_epoch_s, line["values"]) for line in lines
        ]

    def compute_rate(self, prefix: str, phase: Phase) -> float:
        """Returns the increase per second of a counter, or of all that start with `prefix:`."""
        totals = [
            sum(value for name, value in values.items() if name.startswith(prefix))
            if prefix.endswith(":")
            else values.get(prefix, 0)
            for time_s, values in self.rows
            if phase.start_s <= time_s <= phase.end_s
        ]
        times_s = [time_s for time_s, _ in self.rows if phase.start_s <= time_s <= phase.end_s]
        # A restart resets the counters.
        increase = sum(max(0, second - first) for first, second in itertools.pairwise(totals))
        return increase / (times_s[-1] - times_s[0]) if len(times_s) > 1 else 0

    def compute_mean_ms(self, histogram: str, phase: Phase, suffix: str = "") -> float:
        count = self.compute_rate(f"{histogram}_seconds_count{suffix}", phase)
        total_s = self.compute_rate(f"{histogram}_seconds_sum{suffix}", phase)
        return 1000 * total_s / count if count else math.nan

    def compute_percent(self, names: Iterable[str], phase: Phase) -> float:
        """Returns the share of all cores' time that the given counters of seconds took."""
        core_count = sum(self.compute_rate(f"{name}_s", phase) for name in TICK_NAMES)
        return 100 * sum(self.compute_rate(name, phase) for name in names) / core_count

    def find_time(self, after_s: float, condition: Callable[[dict[str, float]], bool]) -> float:
        """Returns the first time after `after_s` at which `condition` holds, or infinity."""
        return next((t for t, values in self.rows if t > after_s and condition(values)), math.inf)


class Run:
    def __init__(self, directory: Path, workload: Workload) -> None:
        self.shards: list[dict[str, Any]] = [
            json.loads(gzip.decompress(file.read_bytes()))
            for file in directory.glob("load-*.json.gz")
        ]
        if not self.shards:
            raise FileNotFoundError(f"found no load-*.json.gz in {directory}")
        self.start_epoch_s = self.shards[0]["start_epoch_ms"] / 1000
        self.start_epoch_s += workload.get_number("warmup.s")
        self.duration_s = workload.get_number("duration.s")
        self.metrics = self._read_samples(directory, "metrics-")
        self.usage = self._read_samples(directory, "usage-")
        record = json.loads(next(directory.glob(f"{RECORD_PREFIX}*.json")).read_text())
        self.fault_times_s: dict[str, int] = {
            fault["action"]: round(fault["start_epoch_ms"] / 1000 - self.start_epoch_s)
            for fault in record["faults"]
        }
        self.killed_regions: set[str] = {
            fault["arguments"][0] for fault in record["faults"] if fault["action"] == "kill-region"
        }
        self._merger = HistogramMerger()

    def _read_samples(self, directory: Path, prefix: str) -> dict[str, Samples]:
        return {
            file.stem.removeprefix(prefix): Samples(file, self.start_epoch_s)
            for file in directory.glob(f"{prefix}*.jsonl")
        }

    def list_phases(self) -> list[Phase]:
        starts = [("no fault", 0.0)]
        for action, time_s in self.fault_times_s.items():
            if time_s >= starts[-1][1] + MIN_PHASE_S:
                starts.append((action, time_s))
        ends_s = [*(time_s for _, time_s in starts[1:]), self.duration_s]
        return [Phase(*start, end_s) for start, end_s in zip(starts, ends_s, strict=True)]

    def compute_latency_ms(
        self, shards: Iterable[dict[str, Any]], series: str, percentile: float, phase: Phase
    ) -> float:
        histograms = [
            histogram
            for shard in shards
            for name, encoded in shard["series"].items()
            if name.startswith(series)
            for second, histogram in encoded["seconds"].items()
            if phase.start_s <= int(second) < phase.end_s
        ]
        return self._merger.compute_percentile(percentile, histograms) / 1000


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(row), "|")
    print()


def format_spread(values: Iterable[float]) -> str:
    """Formats the median, the 90th percentile and the maximum."""
    ordered = sorted(value for value in values if not math.isnan(value))
    if not ordered:
        return ""
    figures = (ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1))
    return " / ".join(
        "never" if figure == math.inf else f"{figure:,.{0 if figure >= 10 else 1}f}"
        for figure in figures
    )


def print_requests(run: Run, phases: Sequence[Phase]) -> None:
    print_table(
        ["Latency in ms: p50 / p99 / longest", *(phase.name for phase in phases)],
        (
            [
                f"{title}, region {region}",
                *(
                    " / ".join(
                        f"{run.compute_latency_ms(shards, series, percentile, phase):,.0f}"
                        for percentile in (50, 99, 100)
                    )
                    for phase in phases
                ),
            ]
            for title, series in (
                ("Write", "ack"),
                ("Delivery or redelivery", "end_to_end"),
                ("Generator's lag", "send_lag"),
            )
            for region in sorted({shard["shard"]["region"] for shard in run.shards})
            if (shards := [shard for shard in run.shards if shard["shard"]["region"] == region])
        ),
    )


def find_first_delivery_ms(shard: Mapping[str, Any], sources: Iterable[str], phase: Phase) -> float:
    """Returns the longest first delivery of the messages that `sources` scheduled in `phase`."""
    return max(
        (
            float(micros) / 1000
            for source in sources
            for second, micros in shard["max_first_delivery_micros"].get(source, {}).items()
            if phase.start_s <= int(second) < phase.end_s
        ),
        default=0,
    )


def print_first_deliveries(run: Run, phases: Sequence[Phase]) -> None:
    print_table(
        ["Longest first delivery in ms: median / 90% / worst machine", *(p.name for p in phases)],
        (
            [
                f"From {source} to {region}",
                *(
                    format_spread(
                        find_first_delivery_ms(shard, [source], phase)
                        for shard in run.shards
                        if shard["shard"]["region"] == region
                    )
                    for phase in phases
                ),
            ]
            for region, source in itertools.product(REGIONS, REGIONS)
        ),
    )


def measure_broker(metrics: Samples, phase: Phase) -> dict[str, float]:
    link_times_ms = (metrics.compute_mean_ms("link_probe_duration", phase, f":{r}") for r in "abc")
    return {
        "Produce request's queue time, ms": metrics.compute_mean_ms(
            "produce_queue_duration", phase
        ),
        "Its commit time, ms": metrics.compute_mean_ms("produce_duration", phase),
        "Round trip of the faster link, ms": min(
            (time_ms for time_ms in link_times_ms if not math.isnan(time_ms)), default=math.nan
        ),
        "WAL write, ms": metrics.compute_mean_ms("wal_write_duration", phase),
        "Produced MB/s": metrics.compute_rate("produced_bytes_total", phase) / 1e6,
        "Backfill MB/s": metrics.compute_rate("backfill_copied_bytes_total", phase) / 1e6,
    }


def measure_machine(usage: Samples, phase: Phase) -> dict[str, float]:
    busy_names = (f"{name}_s" for name in ("user", "nice", "system", "irq", "softirq"))
    return {
        "Computing, % of all cores": usage.compute_percent(busy_names, phase),
        "Taken by the host, %": usage.compute_percent(["steal_s"], phase),
        "Idle, %": usage.compute_percent(["idle_s", "iowait_s"], phase),
        "Sent MB/s": usage.compute_rate("sent_bytes", phase) / 1e6,
        "Retransmitted segments/s": usage.compute_rate("retransmitted_segments", phase),
        "Disk busy, %": usage.compute_rate("disk_busy_percent", phase),
    }


def measure_threads(usage: Samples, phase: Phase) -> dict[str, float]:
    return {
        "JVM, % of all cores": usage.compute_percent(["running:"], phase),
        **{
            f"Its {title}, %": usage.compute_percent((f"{state}:{role}" for role in roles), phase)
            for title, state, roles in (
                ("loops", "running", LOOP_ROLES),
                ("loops' wait for a core", "runnable", LOOP_ROLES),
                ("compiler", "running", ["compiler"]),
                ("collector", "running", ["collector"]),
            )
        },
    }


def print_machines(
    title: str, phases: Sequence[Phase], measure: Callable[[Phase], Sequence[Mapping[str, float]]]
) -> None:
    columns = [measure(phase) for phase in phases]
    print_table(
        [f"{title}: median / 90% / highest", *(phase.name for phase in phases)],
        (
            [name, *(format_spread(machine[name] for machine in column) for column in columns)]
            for name in columns[0][0]
        ),
    )


def measure_running_brokers(run: Run, phase: Phase) -> list[dict[str, float]]:
    return [
        measure_broker(metrics, phase)
        | measure_machine(run.usage[host], phase)
        | measure_threads(run.usage[host], phase)
        for host, metrics in run.metrics.items()
        if metrics.compute_rate("applied_commands_total", phase)
    ]


def find_start_time(run: Run, metrics: Samples, after_s: float) -> float:
    """Returns when a process that started after `after_s` was first healthy."""
    return metrics.find_time(
        after_s,
        lambda values: (
            values["process_start_time_seconds"] >= run.start_epoch_s + after_s - 1
            and values["healthy"] == 1
        ),
    )


def measure_recovery(run: Run) -> dict[str, dict[str, float]]:
    """Returns, by step and host, the seconds from the step's fault until the host finished it."""
    steps: dict[str, dict[str, float]] = {}
    if (start_s := run.fault_times_s.get("kill-region")) is not None:
        # The messages that were in flight at the kill wait longest.
        kill = Phase("", start_s - 1, start_s + 2)
        survivors = set(REGIONS) - run.killed_regions
        writes = steps.setdefault("Writes resume, by client machine", {})
        deliveries = steps.setdefault("First deliveries resume, by client machine", {})
        for shard in run.shards:
            if shard["shard"]["region"] in survivors:
                name = "{region}-{index}".format_map(shard["shard"])
                writes[name] = run.compute_latency_ms([shard], "ack", 100, kill) / 1000
                deliveries[name] = find_first_delivery_ms(shard, survivors, kill) / 1000
    if (start_s := run.fault_times_s.get("start-region")) is not None:
        started = steps.setdefault("Returned broker is healthy", {})
        in_sync = steps.setdefault("Its backfill has ended", {})
        for host, metrics in run.metrics.items():
            if not metrics.compute_rate("applied_commands_total", Phase("", start_s - 5, start_s)):
                healthy_s = find_start_time(run, metrics, start_s)
                gap_s = metrics.find_time(start_s, lambda values: values["backfill_replicas"] > 0)
                done_s = metrics.find_time(
                    max(healthy_s, gap_s), lambda values: values["backfill_replicas"] == 0
                )
                started[host], in_sync[host] = healthy_s - start_s, done_s - start_s
    if (start_s := run.fault_times_s.get("rolling-restart")) is not None:
        steps["Broker has restarted"] = {
            host: find_start_time(run, metrics, start_s) - start_s
            for host, metrics in run.metrics.items()
        }
    return steps


def print_recovery(run: Run) -> None:
    print_table(
        ["Step", "Seconds until half / 90% / all had finished", "The last ones"],
        (
            [
                step,
                format_spread(times_s.values()),
                ", ".join(sorted(times_s, key=times_s.__getitem__)[-3:]),
            ]
            for step, times_s in measure_recovery(run).items()
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="workload.properties of the run's --dir")
    parser.add_argument("output_directory", type=Path)
    options = parser.parse_args()
    run = Run(options.output_directory, Workload(options.workload))
    phases = run.list_phases()
    print_requests(run, phases)
    print_first_deliveries(run, phases)
    print_recovery(run)
    print_machines("Brokers", phases, lambda phase: measure_running_brokers(run, phase))
    clients = [
        usage for usage in run.usage.values() if not usage.compute_rate("running:", phases[0])
    ]
    print_machines(
        "Clients", phases, lambda phase: [measure_machine(usage, phase) for usage in clients]
    )


if __name__ == "__main__":
    main()
