#!/usr/bin/env python3
"""Runs a workload against each system in turn, on three emulated regions. Needs root."""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from experiment import Experiment
from progress import print_progress
from systems import SYSTEMS
from workload import Workload

ExperimentT = TypeVar("ExperimentT", bound=Experiment)

# The rows of the comparison, and their paths in a report.
FIGURES = {
    "acknowledged/s": "summary.acks_per_second",
    "ack wait p50 (ms)": "summary.ack_ms.p50",
    "ack wait p99 (ms)": "summary.ack_ms.p99",
    "longest ack wait (ms)": "summary.ack_ms.max",
    "failed sends": "summary.failed_sends",
    "longest delivery (ms)": "summary.end_to_end_ms.max",
    "send lag p99 (ms)": "summary.send_lag_ms.p99",
    "server cores": "run.cores.servers",
    "server RSS (GiB)": "run.peak_rss_gib.servers",
    "WAN bytes/payload byte": "summary.wan_bytes_per_payload_byte",
    "machine busy (%)": "run.machine.busy_percent",
    "disk busy (%)": "run.machine.disk_busy_percent",
    "disk written (MB/s)": "run.machine.disk_written_mb_per_s",
    "verdict": "check.verdict",
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("systems", nargs="+", choices=SYSTEMS)
    parser.add_argument(
        "--overrides",
        action="append",
        default=[],
        metavar="[SYSTEM=]FILE",
        help="apply FILE over the workload, for one system or all",
    )
    parser.add_argument("--repeats", type=int, default=1, help="runs of each system, alternating")
    parser.add_argument("--report-dir", type=Path, help="where to keep SYSTEM-RUN.json")
    add_experiment_options(parser)
    return parser.parse_args()


def add_experiment_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--shards-per-region", type=int, default=1, help="load processes")
    parser.add_argument("--broker-heap", default="3g")
    parser.add_argument("--load-heap", default="3g", help="initial heap of each load process")
    parser.add_argument(
        "--link-mbit",
        type=float,
        nargs=3,
        metavar=("AB", "AC", "BC"),
        help="capacity of each pair's links, instead of link.mbit; 0 is unlimited",
    )
    parser.add_argument("--start-delay-s", type=float, default=10, help="time for clients to start")
    parser.add_argument("--keep-logs", action="store_true", help="also after a run that passes")
    parser.add_argument(
        "--record-metrics", action="store_true", help="of Stretchlog's brokers; use --keep-logs"
    )
    parser.add_argument(
        "--compare-replicas",
        action="store_true",
        help="fail unless all regions serve identical bytes after the run; for Stretchlog",
    )


def read_workload(system_name: str, options: argparse.Namespace) -> Workload:
    override_files = []
    for override in options.overrides:
        scope, _, file = override.partition("=")
        if scope not in SYSTEMS:
            override_files.append(Path(override))
        elif scope == system_name:
            override_files.append(Path(file))
    return Workload(options.workload, override_files, options.set)


def run_experiment(
    experiment_class: type[ExperimentT],
    system_name: str,
    workload: Workload,
    report_file: Path,
    options: argparse.Namespace,
) -> tuple[ExperimentT, bool]:
    """Returns the finished experiment, and whether it has passed."""
    directory = Path(tempfile.mkdtemp(prefix="harness-"))
    print_progress(f"starting {system_name} in {directory}")
    has_passed = False
    try:
        experiment = experiment_class(system_name, workload, directory, options)
        has_passed = experiment.run_workload(report_file)
        return experiment, has_passed
    finally:
        shutil.rmtree(directory / "data", ignore_errors=True)
        if has_passed and not options.keep_logs:
            shutil.rmtree(directory)
        else:
            print_progress(f"the logs remain in {directory}/logs")


def print_comparison(report_files: list[Path]) -> None:
    reports = {file.stem: json.loads(file.read_text()) for file in report_files if file.exists()}
    print("\n" + "".join(f"{name:>24}" for name in ["", *reports]))
    for label, path in FIGURES.items():
        values = list(reports.values())
        for key in path.split("."):
            values = [value[key] for value in values]
        print(f"{label:24}" + "".join(f"{value!s:>24}" for value in values))


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    workloads = {name: read_workload(name, options) for name in options.systems}
    results: dict[Path, bool] = {}
    with tempfile.TemporaryDirectory(prefix="harness-reports-") as temporary_directory:
        report_directory = options.report_dir or Path(temporary_directory)
        report_directory.mkdir(parents=True, exist_ok=True)
        for run_number in range(1, options.repeats + 1):
            for name, workload in workloads.items():
                report_file = report_directory / f"{name}-{run_number}.json"
                report_file.unlink(missing_ok=True)
                _, results[report_file] = run_experiment(
                    Experiment, name, workload, report_file, options
                )
        print_comparison(list(results))
    return 0 if all(results.values()) else 1


def run_command(command: Callable[[], int]) -> int | str:
    """Returns the argument for sys.exit."""
    try:
        return command()
    except (OSError, ValueError, subprocess.SubprocessError) as error:
        return f"error: {error}"
    except KeyboardInterrupt:
        return 130


if __name__ == "__main__":
    sys.exit(run_command(main))
