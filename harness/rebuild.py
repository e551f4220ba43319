#!/usr/bin/env python3
"""Wipes the disk of a broker in region c under load, and measures its rebuild. Needs root."""

import argparse
import json
import signal
import sys
import tempfile
import threading
from pathlib import Path

from catch_up import Recording
from compare import add_experiment_options, run_command, run_experiment
from experiment import Experiment
from sampler import sleep_until
from workload import Workload

REGION = "c"
COPIED_BYTES = "backfill_copied_bytes_total"
# The seconds before the wipe that give the live traffic.
BASELINE_S = 5
TARGET_SPARE_FRACTION = 0.85


class RebuildExperiment(Experiment):
    """Also samples the bytes of the links into the region every second."""

    def __init__(
        self, system_name: str, workload: Workload, directory: Path, options: argparse.Namespace
    ) -> None:
        super().__init__(system_name, workload, directory, options)
        self.inbound_bytes: list[int] = []

    def read_recording(self) -> Recording:
        return Recording(self._output_directory, self._workload.get_number("warmup.s"))

    def _measure_window(self, start_epoch_s: float) -> dict[str, object]:
        sampler = threading.Thread(target=self._sample_links, args=(start_epoch_s,), daemon=True)
        sampler.start()
        run_record = super()._measure_window(start_epoch_s)
        sampler.join()
        return run_record

    def _sample_links(self, start_epoch_s: float) -> None:
        # Half a second off, so that no sample coincides with the experiment's own commands.
        for second in range(int(self._workload.get_number("duration.s"))):
            sleep_until(start_epoch_s + second + 0.5)
            links = self._network.read_link_counters()
            self.inbound_bytes.append(
                sum(link["bytes"] for name, link in links.items() if name.endswith(REGION))
            )


def build_report(
    experiment: RebuildExperiment, workload: Workload, wipe_s: int
) -> dict[str, object]:
    """Times count from the wipe, so they include the broker's start."""
    recording, inbound = experiment.read_recording(), experiment.inbound_bytes
    end_s = len(inbound) - 1
    filled_s = recording.find_last_increase(REGION, COPIED_BYTES, wipe_s, end_s)
    live_rate = (inbound[wipe_s - 1] - inbound[wipe_s - 1 - BASELINE_S]) / BASELINE_S
    spare_rate = 2 * 125_000 * workload.get_number("link.mbit") - live_rate
    seconds = range(wipe_s + 1, min(end_s, int(filled_s)) + 1)
    used = [(inbound[second] - inbound[second - 1] - live_rate) / spare_rate for second in seconds]
    copy_rates = [
        recording.get_rate(REGION, COPIED_BYTES, second - 1, second) for second in seconds
    ]
    first_copy_s = next((s for s, rate in zip(seconds, copy_rates, strict=True) if rate > 0), end_s)
    copied_bytes = recording.get_increase(REGION, COPIED_BYTES, wipe_s, end_s)
    return {
        "spare_used_percent_by_second": [round(100 * fraction) for fraction in used],
        "copied_mb_by_second": [round(rate / 1e6) for rate in copy_rates],
        "live_mb_per_s": round(live_rate / 1e6, 1),
        "copied_gb": round(copied_bytes / 1e9, 2),
        "first_copy_after_s": first_copy_s - wipe_s,
        "target_reached_after_s": next(
            (1 + index for index, fraction in enumerate(used) if fraction >= TARGET_SPARE_FRACTION),
            None,
        ),
        "filled_after_s": round(filled_s - wipe_s, 1),
        "replicas_with_gap_at_end": recording.get_total(REGION, "backfill_replicas", end_s),
        "copy_mb_per_s": round(copied_bytes / 1e6 / max(1, filled_s - first_copy_s + 1), 1),
        "p99_before_ms": recording.get_ack_ms(99, wipe_s - BASELINE_S - 1, wipe_s - 1),
        "p99_during_ms": recording.get_ack_ms(99, first_copy_s, max(first_copy_s + 1, filled_s)),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="with link.mbit")
    parser.add_argument("--wipe-s", type=int, default=8, help="second of the window")
    add_experiment_options(parser)
    options = parser.parse_args()
    options.record_metrics = options.keep_logs = True
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    fault = f"faults={options.wipe_s} wipe-broker {REGION} 0"
    workload = Workload(options.workload, assignments=[*options.set, fault])
    if workload.get_number("link.mbit") <= 0:
        raise ValueError("link.mbit is 0; expected the capacity of each link")
    if not BASELINE_S < options.wipe_s < workload.get_number("duration.s"):
        raise ValueError(
            f"--wipe-s is {options.wipe_s}; expected above {BASELINE_S} and below duration.s"
        )
    with tempfile.TemporaryDirectory(prefix="harness-reports-") as directory:
        experiment, has_passed = run_experiment(
            RebuildExperiment, "stretchlog", workload, Path(directory) / "report.json", options
        )
    print(json.dumps({**build_report(experiment, workload, options.wipe_s), "passed": has_passed}))
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(run_command(main))
