"""Builds the `stretchlog bench` commands that put load on a deployment."""

import time
from pathlib import Path

from layout import REGIONS
from system import System
from workload import STRETCHLOG, Workload, write_properties

REGISTRATION_TIMEOUT_S = 150


class Load:
    def __init__(self, system: System) -> None:
        self._system = system
        self._layout = system.deployment.layout
        self.workload_file = system.deployment.directory / "workload.properties"

    def write_workload(self, workload: Workload) -> None:
        write_properties(
            self.workload_file, {**workload.values, **self._system.get_workload_values()}
        )

    def wait_for_brokers(self, command_prefix: list[str]) -> None:
        deadline_s = time.monotonic() + REGISTRATION_TIMEOUT_S
        while not self._system.have_brokers_registered(command_prefix):
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"not all brokers registered within {REGISTRATION_TIMEOUT_S} s")
            time.sleep(1)

    def build_create_topics_command(self) -> list[str]:
        return self._build_command(
            "create-topics", f"--bootstrap={self._layout.get_bootstrap_servers(REGIONS[0])}"
        )

    def build_shard_command(
        self,
        region: str,
        index: int,
        shards_per_region: int,
        start_epoch_s: int,
        output_directory: Path,
    ) -> list[str]:
        return self._build_command(
            "shard",
            f"--region={region}",
            f"--index={index}",
            f"--shards-per-region={shards_per_region}",
            f"--bootstrap={self._layout.get_bootstrap_servers(region)}",
            f"--start-epoch-ms={start_epoch_s * 1000}",
            f"--output-dir={output_directory}",
        )

    def build_report_command(self, output_directory: Path, report_file: Path) -> list[str]:
        return self._build_command(
            "report", f"--output-dir={output_directory}", f"--report={report_file}"
        )

    def _build_command(self, subcommand: str, *options: str) -> list[str]:
        return [STRETCHLOG, "bench", subcommand, str(self.workload_file), *options]
