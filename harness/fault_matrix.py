#!/usr/bin/env python3
"""Degrades one broker, link or region per run, and checks the longest waits. Needs root."""

import argparse
import itertools
import json
import math
import random
import subprocess
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from layout import REGIONS
from workload import HARNESS_DIRECTORY

WORKLOAD_DIRECTORY = HARNESS_DIRECTORY.parent / "workloads"
# The bounds on delivery need a librdkafka from 2.1.
CURRENT_LIBRDKAFKA = HARNESS_DIRECTORY.parent / ".build/clients/tools/lib/librdkafka.so.1"
FAULT_SECOND = 5
MAX_HEALTHY_WAIT_MS = 1_000
MAX_DELIVERY_MS = 5_000
MAX_P99_MS = 100
MAX_SLOW_SECONDS = 3


@dataclass(frozen=True)
class Scenario:
    """schedule has seconds from the start of the fault; affected_wait_ms applies to region."""

    description: str
    schedule: list[tuple[float, str]]
    region: str | None = None
    affected_wait_ms: float = 3_000


class ScenarioSampler:
    """Draws the target and the severity of each kind of fault."""

    def __init__(self, seed: str, fault_s: float) -> None:
        self._random = random.Random(seed)
        self._fault_s = fault_s
        self._region, *self._others = self._random.sample(REGIONS, len(REGIONS))
        self._broker = f"{self._region} {self._random.randrange(2)}"
        draw = self._draw_severity
        self.samplers: dict[str, Callable[[], Scenario]] = {
            "cpu": lambda: self._degrade_broker("throttle-broker", draw(5, 50)),
            "pauses": lambda: self._degrade_broker("flap-broker", draw(50, 900), draw(100, 2000)),
            "slow-disk": lambda: self._degrade_broker("slow-disk", draw(20, 3000)),
            "full-disk": lambda: self._degrade_broker("fill-disk"),
            "packet-loss": lambda: self._degrade_broker("drop-packets", draw(5, 30)),
            "silent": lambda: self._degrade_broker("silence-broker"),
            "slow-region": lambda: self._delay_links(self._others, self._region),
            "flapping-region": self._flap_region,
            "slow-link": lambda: self._delay_links(self._others[:1], None),
            "cut-link": self._cut_link,
            "rolling-restart": lambda: Scenario("rolling-restart", [(0, "rolling-restart")]),
        }

    def _draw_severity(self, low: int, high: int) -> int:
        """Log-uniform, so that mild faults are as frequent as severe ones."""
        return round(math.exp(self._random.uniform(math.log(low), math.log(high))))

    def _degrade_broker(self, action: str, *values: int) -> Scenario:
        fault = " ".join([action, self._broker, *map(str, values)])
        recovery = (self._fault_s, f"recover-broker {self._broker}")
        return Scenario(fault, [(0, fault), recovery], self._region)

    def _delay_links(self, peers: list[str], affected_region: str | None) -> Scenario:
        rtt_ms = self._draw_severity(150, 1000)
        faults = [f"rtt {self._region} {peer} {rtt_ms}" for peer in peers]
        schedule = [*((0.0, fault) for fault in faults), (self._fault_s, "heal")]
        return Scenario(", ".join(faults), schedule, affected_region, math.inf)

    def _flap_region(self) -> Scenario:
        down_s, up_s = self._draw_severity(200, 5000) / 1000, self._draw_severity(500, 5000) / 1000
        schedule = []
        for index in range(int(self._fault_s / (down_s + up_s))):
            second = index * (down_s + up_s)
            schedule += [(second, f"isolate {self._region}"), (second + down_s, "heal")]
        description = f"{self._region} down {down_s} s, up {up_s} s"
        return Scenario(description, schedule, self._region, math.inf)

    def _cut_link(self) -> Scenario:
        fault = f"cut {self._region} {self._others[0]}"
        return Scenario(fault, [(0, fault), (self._fault_s, "heal")])


def count_slow_seconds(report: dict[str, Any], regions: Iterable[str]) -> int:
    """Returns the longest series of seconds in which a region's p99 was at least MAX_P99_MS."""
    lengths = [0]
    for region in regions:
        rows = [row for row in report["timelines"].get(f"{region}.ack", []) if row[0] >= 0]
        series = itertools.groupby(p99_ms >= MAX_P99_MS for *_, p99_ms, _ in rows)
        lengths += [len(list(seconds)) for is_slow, seconds in series if is_slow]
    return max(lengths)


def find_longest_wait(report: dict[str, Any], region: str) -> float:
    """A failed send is an infinite wait."""
    figures = report["regions"][region]
    if figures["counters"].get("offered") != figures["counters"].get("acknowledged_of_offered", 0):
        return math.inf
    return float(figures["latency_ms"]["ack"]["max"])


def measure_figures(report: dict[str, Any], scenario: Scenario) -> dict[str, tuple[float, float]]:
    """Returns each figure with its limit."""
    healthy = [region for region in REGIONS if region != scenario.region]
    bounded = healthy if scenario.affected_wait_ms == math.inf else REGIONS
    # A group must receive these regions' records in time, in whichever region its member is.
    delivery_ms = max(
        report["regions"][region]["max_first_delivery_ms"].get(source, 0)
        for region, source in itertools.product(REGIONS, bounded)
    )
    affected_wait_ms = find_longest_wait(report, scenario.region) if scenario.region else 0
    return {
        "others_ms": (max(find_longest_wait(report, r) for r in healthy), MAX_HEALTHY_WAIT_MS),
        "affected_ms": (affected_wait_ms, scenario.affected_wait_ms),
        "delivery_ms": (delivery_ms, MAX_DELIVERY_MS),
        "slow_p99_s": (count_slow_seconds(report, healthy), MAX_SLOW_SECONDS),
    }


def run_case(case: tuple[int, str, str, str], options: argparse.Namespace) -> bool:
    seed, fault, workload, library = case
    name = f"{fault}-{workload}-{library}-{seed}"
    scenario = ScenarioSampler(name, options.fault_s).samplers[fault]()
    directory = options.report_dir / name
    directory.mkdir(parents=True, exist_ok=True)
    settings = {
        "seed": seed,
        "client.library": library,
        "duration.s": FAULT_SECOND + options.fault_s + options.recovery_s,
        "faults": ";".join(f"{FAULT_SECOND + s:.3f} {action}" for s, action in scenario.schedule),
    }
    command = [HARNESS_DIRECTORY / "compare.py", WORKLOAD_DIRECTORY / f"{workload}.properties"]
    arguments = [
        *("stretchlog", "--keep-logs", "--record-metrics", f"--report-dir={directory}"),
        *("--broker-heap=1500m", "--load-heap=1g", "--start-delay-s=5"),
        *(f"--set={key}={value}" for key, value in settings.items()),
        *(f"--set={assignment}" for assignment in options.set),
    ]
    environment = [f"TMPDIR={directory}"]
    if library == "librdkafka":
        environment.append(f"LD_PRELOAD={CURRENT_LIBRDKAFKA.resolve(strict=True)}")
    with (directory / "run.log").open("w") as log:
        subprocess.run(["env", *environment, *command, *arguments], stdout=log, stderr=log)
    report_file = directory / "stretchlog-1.json"
    if not report_file.exists():
        print(f"{name} ended without a report: see {directory}/run.log", flush=True)
        return False
    report = json.loads(report_file.read_text())
    figures = measure_figures(report, scenario)
    cells = [f"{key}={value:.0f}{'!' * (value > limit)}" for key, (value, limit) in figures.items()]
    cells += [f"{key}={count}" for key, count in report["check"]["violations"].items()]
    description = report["run"]["description"].get("rolling_restart", scenario.description)
    print(f"{name} ({description}) {report['check']['verdict']} {' '.join(cells)}", flush=True)
    return report["check"]["verdict"] == "PASS" and all(
        value <= limit for value, limit in figures.values()
    )


def parse_options() -> argparse.Namespace:
    faults = list(ScenarioSampler("", 0).samplers)
    libraries = ["java", "librdkafka"]
    parser = argparse.ArgumentParser(description=__doc__, epilog="'!' marks a missed bound.")
    parser.add_argument("--report-dir", type=Path, required=True, help="for reports and logs")
    parser.add_argument("--faults", nargs="+", choices=faults, default=faults)
    parser.add_argument("--workloads", nargs="+", default=["small", "hot"], help="in workloads/")
    parser.add_argument("--libraries", nargs="+", choices=libraries, default=libraries)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3], help="one run each")
    parser.add_argument("--fault-s", type=int, default=60)
    parser.add_argument("--recovery-s", type=int, default=25, help="measured after the fault")
    parser.add_argument("--jobs", type=int, default=1, help="runs at once; each needs 8 cores")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    options.report_dir = options.report_dir.resolve()
    cases = itertools.product(options.seeds, options.faults, options.workloads, options.libraries)
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(lambda case: run_case(case, options), cases))
    print(f"{sum(results)} of {len(results)} runs met every bound")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
