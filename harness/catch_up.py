#!/usr/bin/env python3
"""Reports on a region's catch-up, from a run's shard outputs and the files of metrics.py.

The load must continue after the backfill, because that period is the latency baseline.
"""

import argparse
import bisect
import gzip
import itertools
import json
import math
from collections import defaultdict
from pathlib import Path

from histograms import HistogramMerger
from layout import REGIONS


def accumulate_counters(scrapes: list[dict[str, float]]) -> None:
    """Makes one broker's counters continue across its restarts."""
    offsets: dict[str, float] = {}
    for previous, values in itertools.pairwise(scrapes):
        if values["process_start_time_seconds"] != previous["process_start_time_seconds"]:
            offsets = {name: value for name, value in previous.items() if name.endswith("_total")}
        for name, offset in offsets.items():
            values[name] = values.get(name, 0) + offset


class Recording:
    """All times are seconds from the start of the measured window."""

    def __init__(self, directory: Path, warmup_s: float) -> None:
        self._merger = HistogramMerger()
        self._shards = [
            json.loads(gzip.decompress(file.read_bytes()))
            for file in directory.rglob("load-*.json.gz")
        ]
        if not self._shards:
            raise FileNotFoundError(f"found no load-*.json.gz under {directory}")
        start_epoch_s = self._shards[0]["start_epoch_ms"] / 1000 + warmup_s
        self._scrapes: dict[str, dict[str, list[tuple[float, dict[str, float]]]]] = {
            region: defaultdict(list) for region in REGIONS
        }
        for file in directory.rglob("metrics-*.jsonl"):
            # The recorder is killed, so the text after the last line end may be incomplete.
            for scrape in map(json.loads, file.read_text().split("\n")[:-1]):
                self._scrapes[scrape["region"]][scrape["address"]].append(
                    (scrape["epoch_s"] - start_epoch_s, scrape["values"])
                )
        for scrapes_by_address in self._scrapes.values():
            for scrapes in scrapes_by_address.values():
                accumulate_counters([values for _, values in scrapes])

    def get_total(self, region: str, name: str, time_s: float) -> float:
        """Returns a metric's sum over the region's brokers, interpolated between scrapes."""
        total = 0.0
        for scrapes in self._scrapes[region].values():
            index = bisect.bisect(scrapes, time_s, 1, len(scrapes) - 1, key=lambda item: item[0])
            (first_s, first), (second_s, second) = scrapes[index - 1 : index + 1]
            weight = min(1, max(0, (time_s - first_s) / (second_s - first_s)))
            total += first[name] + weight * (second[name] - first[name])
        return total

    def get_increase(self, region: str, name: str, start_s: float, end_s: float) -> float:
        return self.get_total(region, name, end_s) - self.get_total(region, name, start_s)

    def get_rate(self, region: str, name: str, start_s: float, end_s: float) -> float:
        return self.get_increase(region, name, start_s, end_s) / (end_s - start_s)

    def find_last_increase(self, region: str, name: str, start_s: float, end_s: float) -> float:
        """Returns the time of the last scrape that saw a counter increase, or start_s."""
        return max(
            (
                time_s
                for scrapes in self._scrapes[region].values()
                for (_, previous), (time_s, values) in zip(scrapes, scrapes[1:], strict=False)
                if start_s < time_s <= end_s and values[name] > previous[name]
            ),
            default=start_s,
        )

    def get_ack_ms(self, percentile: float, start_s: float, end_s: float) -> dict[str, float]:
        """Returns, by region, a percentile of the waits of the sends scheduled in a period."""
        histograms: dict[str, list[str]] = {region: [] for region in REGIONS}
        for shard in self._shards:
            for second, encoded in shard["series"].get("ack", {}).get("seconds", {}).items():
                if start_s <= int(second) < end_s:
                    histograms[shard["shard"]["region"]].append(encoded)
        return {
            region: round(self._merger.compute_percentile(percentile, encoded) / 1000, 1)
            for region, encoded in histograms.items()
        }


def build_report(recording: Recording, options: argparse.Namespace) -> dict[str, object]:
    region, return_s, end_s = options.region, options.return_s, options.end_s
    filled_s = recording.find_last_increase(region, "backfill_copied_bytes_total", return_s, end_s)
    snapshot_s = recording.find_last_increase(region, "installed_snapshots_total", return_s, end_s)
    copied_bytes = recording.get_increase(region, "backfill_copied_bytes_total", return_s, end_s)
    report: dict[str, object] = {
        "backlog_gb": round(copied_bytes / 1e9, 2),
        "last_snapshot_after_s": round(snapshot_s - return_s, 1),
        "filled_after_s": round(filled_s - return_s, 1),
        "replicas_with_gap_at_end": recording.get_total(region, "backfill_replicas", end_s),
        "longest_ack_ms": recording.get_ack_ms(100, return_s, end_s),
    }
    for name in ("ended_peer_sessions", "elections_won", "leadership_transfers"):
        # Leaderships return as soon as the last gap is filled.
        period = (f"{name}_total", return_s, filled_s - 1 if copied_bytes else end_s)
        report[name] = round(sum(recording.get_increase(item, *period) for item in REGIONS))
    settled_s = recording.find_last_increase(region, "elections_won_total", filled_s, end_s)
    busy, idle = (return_s + options.skip_s, filled_s - 1), (math.ceil(settled_s) + 1, end_s - 1)
    if busy[0] < busy[1]:
        report["backfill_p99_ms"] = recording.get_ack_ms(99, *busy)
    if idle[0] < idle[1] and copied_bytes:
        capacity = options.inbound_mbit * 125_000
        live_rate = recording.get_rate(region, "peer_received_bytes_total", *idle)
        copy_rate = copied_bytes / (filled_s - return_s)
        report["baseline_p99_ms"] = recording.get_ack_ms(99, *idle)
        report["live_percent"] = round(100 * live_rate / capacity, 1)
        report["backfill_mb_per_s"] = round(copy_rate / 1e6, 1)
        report["spare_used_percent"] = round(100 * copy_rate / (capacity - live_rate), 1)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--region", choices=REGIONS, default="c", help="the returning region")
    parser.add_argument("--warmup-s", type=float, required=True, help="the workload's warmup.s")
    parser.add_argument("--return-s", type=float, required=True, help="second of the return")
    parser.add_argument("--end-s", type=float, required=True, help="end of the baseline")
    parser.add_argument("--inbound-mbit", type=float, required=True, help="sum over both links")
    parser.add_argument(
        "--skip-s",
        type=float,
        default=10,
        help="omitted from the p99: the region's producers first send what they have buffered",
    )
    options = parser.parse_args()
    print(json.dumps(build_report(Recording(options.output_directory, options.warmup_s), options)))


if __name__ == "__main__":
    main()
