"""The interface of a system under test. To add one, subclass System and list it in systems.py."""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from layout import Layout, Node

CONTROLLER_HEAP = "1g"


@dataclass(frozen=True)
class Deployment:
    """directory holds the configuration; data_root holds one data directory per node."""

    layout: Layout
    directory: Path
    data_root: Path
    server_settings: Mapping[str, str]
    broker_heap: str

    def get_data_directory(self, node: Node) -> Path:
        return self.data_root / node.label

    def get_heap_size(self, node: Node) -> str:
        return CONTROLLER_HEAP if node.is_controller else self.broker_heap


class System(ABC):
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment

    @abstractmethod
    def write_configuration(self) -> None:
        """Writes the files that all nodes share into the deployment's directory."""

    @abstractmethod
    def prepare_node(self, node: Node, is_new_cluster: bool) -> None:
        """Runs on the node's machine before each start."""

    @abstractmethod
    def build_command(self, node: Node) -> list[str]:
        """Returns the command that runs node in the foreground, as the process to signal."""

    @abstractmethod
    def describe_settings(self) -> dict[str, object]:
        """Returns what the report records about the running system."""

    def get_workload_values(self) -> dict[str, str]:
        """Returns the workload keys that the system needs."""
        return {}

    def have_brokers_registered(self, command_prefix: list[str]) -> bool:
        """Returns false while new topics would be placed on only some of the brokers."""
        return True

    def build_permit_command(self, node: Node) -> list[str] | None:
        """Returns a command that exits once node may stop, or None if the system has no gate."""
        return None

    def read_counters(
        self, command_prefix: list[str], timeout_s: float
    ) -> dict[str, dict[str, int]]:
        """Returns cumulative counters by name, then by process."""
        return {}
