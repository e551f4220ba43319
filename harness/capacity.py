#!/usr/bin/env python3
"""Raises the rate in steps, and finds the highest with a p99 under 100 ms. Needs root."""

import argparse
import json
import os
import signal
import sys
import tempfile
import threading
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from compare import add_experiment_options, run_command, run_experiment
from experiment import Experiment
from layout import REGIONS
from sampler import sleep_until
from systems import SYSTEMS
from thread_usage import (
    RoleUsage,
    ThreadSample,
    compute_role_usage,
    compute_waiting_cores,
    sample_threads,
)
from workload import Workload

MAX_ACK_P99_MS = 100
# A rate that the consumers cannot follow is not sustained.
MAX_DELIVERY_P99_MS = 1000
MIN_PRINTED_CORES = 0.03
MIN_BUSY_THREAD_CORES = 0.3


class StepExperiment(Experiment):
    """Confines each region's brokers to their own CPUs, and samples all threads every second."""

    def __init__(
        self, system_name: str, workload: Workload, directory: Path, options: argparse.Namespace
    ) -> None:
        super().__init__(system_name, workload, directory, options)
        # By process group, then by second of the window.
        self.samples: dict[str, list[ThreadSample]] = {"servers": [], "load_generators": []}
        cpus = sorted(os.sched_getaffinity(0), reverse=True)
        if options.region_cores * len(REGIONS) > len(cpus):
            raise ValueError(
                f"--region-cores is {options.region_cores}; expected at most a third of the"
                f" {len(cpus)} available CPUs"
            )
        for node in self._servers.layout.brokers if options.region_cores else []:
            start_index = REGIONS.index(node.region) * options.region_cores
            cpu_list = ",".join(map(str, cpus[start_index : start_index + options.region_cores]))
            self._servers.command_prefixes[node] = ["taskset", "--cpu-list", cpu_list]

    def _measure_window(self, start_epoch_s: float) -> dict[str, object]:
        sampler = threading.Thread(target=self._sample_window, args=(start_epoch_s,), daemon=True)
        sampler.start()
        run_record = super()._measure_window(start_epoch_s)
        sampler.join()
        return run_record

    def _sample_window(self, start_epoch_s: float) -> None:
        for second in range(int(self._workload.get_number("duration.s")) + 1):
            sleep_until(start_epoch_s + second)
            for group, samples in self.samples.items():
                samples.append(sample_threads(self._list_pids()[group]))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("system", choices=SYSTEMS)
    parser.add_argument("--rates", required=True, metavar="R1,R2,...", help="messages/s, rising")
    parser.add_argument("--step-s", type=int, default=10, help="of which 2 are not measured")
    parser.add_argument(
        "--region-cores", type=int, default=0, help="CPUs of each region's brokers; 0 is all"
    )
    parser.add_argument("--report", type=Path, help="where to keep the full report")
    add_experiment_options(parser)
    return parser.parse_args()


def is_sustained(step: Mapping[str, Any]) -> bool:
    return bool(
        step["ack_ms"]["count"] > 0
        and step["ack_ms"]["p99"] < MAX_ACK_P99_MS
        and step["end_to_end_ms"]["p99"] < MAX_DELIVERY_P99_MS
    )


def format_roles(usage: Mapping[str, RoleUsage]) -> str:
    """Lists each role's cores per region, and in parentheses those of its busiest thread."""
    fields = []
    for role, role_usage in sorted(usage.items(), key=lambda item: -item[1].cores):
        cores, busiest_cores = role_usage.cores / len(REGIONS), role_usage.busiest_thread_cores
        if cores >= MIN_PRINTED_CORES:
            suffix = f" ({busiest_cores:.2f})" if busiest_cores >= MIN_BUSY_THREAD_CORES else ""
            fields.append(f"{role} {cores:.2f}{suffix}")
    return ", ".join(fields)


def print_step(step: Mapping[str, Any], samples: Mapping[str, list[ThreadSample]]) -> None:
    usage = {
        group: compute_role_usage(series[step["start_second"]], series[step["end_second"]])
        for group, series in samples.items()
    }
    cores = {group: sum(role.cores for role in roles.values()) for group, roles in usage.items()}
    run_queue_cores, stolen_cores = compute_waiting_cores(
        samples["servers"][step["start_second"]], samples["servers"][step["end_second"]]
    )
    print(
        f"{step['offered_per_second']:7} {step['acks_per_second']:7} {step['batches_per_second']:9}"
        f" {step['ack_ms']['p50']:6.0f} {step['ack_ms']['p99']:6.0f}"
        f" {step['end_to_end_ms']['p99']:8.0f} {step['send_lag_ms']['p99']:4.0f}"
        f" {cores['load_generators']:5.1f} {cores['servers']:7.1f}"
        f" {1e6 * cores['servers'] / max(1, step['acks_per_second']):6.0f}"
        f" {run_queue_cores:6.1f} {stolen_cores:6.2f}"
        f"\n  {format_roles(usage['servers'])}"
    )


def print_result(report: Mapping[str, Any], samples: Mapping[str, list[ThreadSample]]) -> bool:
    """Returns whether the run is valid: it passed the checker, and no send failed."""
    print(
        "\noffered   acked batches/s    p50    p99 delivery  lag  load servers us/msg queued stolen"
    )
    for step in report["steps"]:
        print_step(step, samples)
    verdict, failed_sends = report["check"]["verdict"], report["summary"]["failed_sends"]
    is_valid = verdict == "PASS" and failed_sends == 0
    rates = [step["offered_per_second"] for step in report["steps"] if is_sustained(step)]
    print(f"checker {verdict}, {failed_sends} failed sends, {report['run']['server_counters']}")
    if is_valid:
        print(f"highest sustained rate: {max(rates, default=0)} messages/s")
    return bool(is_valid)


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    assignments = [
        *options.set,
        f"rate.steps={options.rates}",
        f"duration.s={options.step_s * len(options.rates.split(','))}",
    ]
    workload = Workload(options.workload, assignments=assignments)
    with tempfile.TemporaryDirectory(prefix="harness-reports-") as directory:
        report_file = options.report or Path(directory) / "report.json"
        report_file.unlink(missing_ok=True)
        experiment, _ = run_experiment(
            StepExperiment, options.system, workload, report_file, options
        )
        return 0 if print_result(json.loads(report_file.read_text()), experiment.samples) else 1


if __name__ == "__main__":
    sys.exit(run_command(main))
