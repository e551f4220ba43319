"""Workloads, as `stretchlog bench resolve` parses and validates them."""

import json
import subprocess
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

HARNESS_DIRECTORY = Path(__file__).resolve().parent
STRETCHLOG = str(HARNESS_DIRECTORY.parent / "bin/stretchlog")
SERVER_PREFIX = "server.config."


@dataclass(frozen=True)
class Fault:
    second: float
    action: str
    arguments: list[str]


class Workload:
    """The effective values and faults of a workload file and its overrides."""

    def __init__(
        self, file: Path, override_files: Sequence[Path] = (), assignments: Sequence[str] = ()
    ) -> None:
        command = [STRETCHLOG, "bench", "resolve", str(file)]
        command += [f"--overrides={path}" for path in override_files]
        command += [f"--set={assignment}" for assignment in assignments]
        resolved = json.loads(subprocess.check_output(command))
        self.values: dict[str, str] = resolved["values"]
        self.faults = [Fault(**fault) for fault in resolved["faults"]]

    def get_number(self, key: str) -> float:
        return float(self.values[key])

    def get_numbers(self, key: str) -> list[float]:
        return [float(number) for number in self.values[key].split(",")]

    def list_brokers(self, *actions: str) -> set[tuple[str, int]]:
        """Returns the region and index of each broker that a fault with one of actions targets."""
        return {
            (fault.arguments[0], int(fault.arguments[1]))
            for fault in self.faults
            if fault.action in actions
        }

    def get_server_settings(self) -> dict[str, str]:
        return {
            key.removeprefix(SERVER_PREFIX): value
            for key, value in self.values.items()
            if key.startswith(SERVER_PREFIX)
        }


def write_properties(path: Path, values: Mapping[str, object]) -> None:
    lines = (f"{key}={value}\n".replace("\\", "\\\\") for key, value in values.items())
    path.write_text("".join(lines), encoding="utf-8")
