#!/usr/bin/env python3
"""Runs dense.properties on local clusters, with one region loss per run, and prints a row each."""

import argparse
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
FAULT_SECOND = 15
RETURN_SECOND = 60
MAX_WAIT_MS = 1_000
MAX_DELIVERY_MS = 10_000
FAULTS = {"cut": ("isolate {}", "heal"), "kill": ("kill-region {}", "start-region {}")}
CASES = ["-".join(parts) for parts in product(FAULTS, "abc", ["on", "off"])]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases",
        nargs="+",
        choices=CASES,
        metavar="{cut,kill}-{a,b,c}-{on,off}",
        help="the fault, its region, and idempotence",
    )
    parser.add_argument("--report-dir", type=Path, required=True, help="for reports and logs")
    parser.add_argument(
        "--interval-s",
        type=float,
        default=300,
        help="between starts; at 200, a read-back overlaps only the next run's warm-up",
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def build_command(case: str, report_file: Path, overrides: list[str]) -> list[str]:
    fault, region, idempotence = case.split("-")
    start, end = (action.format(region) for action in FAULTS[fault])
    settings = [f"faults={FAULT_SECOND} {start}; {RETURN_SECOND} {end}", *overrides]
    if idempotence == "off":
        settings.append("producer.config.enable.idempotence=false")
        # Order is promised while no request times out, so the timeout must outlast the cut.
        settings.append("producer.config.request.timeout.ms=100000")
    command = [ROOT / "bin/stretchlog", "bench", ROOT / "workloads/dense.properties"]
    command += ["--report", report_file]
    return [*map(str, command), *(f"--set={setting}" for setting in settings)]


def find_longest_wait(report: dict[str, Any], seconds: range) -> float:
    """Returns the survivors' longest wait in ms, of the messages scheduled in `seconds`."""
    waits_ms = [
        float(max_ms)
        for region in report["summary"]["surviving_regions"]
        for second, *_, max_ms in report["timelines"][f"{region}.ack"]
        if second in seconds
    ]
    return max(waits_ms, default=0)


def meets_targets(report: dict[str, Any]) -> bool:
    summary = report["summary"]
    return bool(
        report["check"]["verdict"] == "PASS"
        and summary["failed_sends"] == 0
        and summary["ack_ms"]["max"] <= MAX_WAIT_MS
        and summary["max_first_delivery_ms"] <= MAX_DELIVERY_MS
    )


def format_figures(report: dict[str, Any]) -> str:
    summary, check = report["summary"], report["check"]
    totals = check["totals"]
    # The last messages before a change of the links wait too.
    outage_wait_ms = find_longest_wait(report, range(RETURN_SECOND - 1))
    return_wait_ms = find_longest_wait(report, range(RETURN_SECOND - 1, sys.maxsize))
    figures = {
        "outage_wait_ms": round(outage_wait_ms),
        "return_wait_ms": round(return_wait_ms),
        "failed_sends": summary["failed_sends"],
        "delivery_ms": round(summary["max_first_delivery_ms"]),
        "redelivery_ms": round(summary["end_to_end_ms"]["max"]),
        "messages": totals.get("acknowledged", 0),
        "partitions": totals.get("partitions", 0),
        "excused_duplicates": totals.get("excused_duplicate_id", 0),
        "excused_reordered": totals.get("excused_producer_order", 0),
        **check["violations"],
        "send_lag_ms": round(summary["send_lag_ms"]["max"]),
        "busy_percent": round(report["run"]["machine"].get("busy_percent", 0)),
    }
    return " ".join([check["verdict"], *(f"{name}={value}" for name, value in figures.items())])


def run_case(index: int, case: str, options: argparse.Namespace) -> bool:
    report_file = options.report_dir / f"{index}-{case}.json"
    log_file = report_file.with_suffix(".log")
    report_file.unlink(missing_ok=True)
    time.sleep(index * options.interval_s)
    with log_file.open("w") as log:
        command = build_command(case, report_file, options.set)
        subprocess.run(command, stdout=log, stderr=subprocess.STDOUT, check=False)
    if not report_file.exists():
        print(f"{case} ended without a report: see {log_file}", flush=True)
        return False
    report = json.loads(report_file.read_text())
    print(case, format_figures(report), flush=True)
    return meets_targets(report)


def main() -> int:
    options = parse_options()
    options.report_dir.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(len(options.cases)) as executor:
        runs = [
            executor.submit(run_case, index, case, options)
            for index, case in enumerate(options.cases)
        ]
    return 0 if all(run.result() for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())
