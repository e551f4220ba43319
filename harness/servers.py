"""Starts, stops and damages the nodes of a system."""

import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from layout import Node
from links import Links
from system import System

STOP_TIMEOUT_S = 60
FIRST_CONTROLLER_DELAY_S = 2


class Servers:
    """Thread-safe, except that one node takes one fault at a time."""

    def __init__(
        self, system: System, network: Links, log_directory: Path, host: str | None = None
    ) -> None:
        """With a host, only its nodes run here."""
        self.deployment = system.deployment
        self.layout = system.deployment.layout
        self.nodes = [node for node in self.layout.list_nodes() if host in (None, node.host)]
        self.command_prefixes: dict[Node, list[str]] = {}
        # The labels of the nodes that exited without a fault and were started again.
        self.unexpected_exits: list[str] = []
        self._system = system
        self._network = network
        self._log_directory = log_directory
        self._lock = threading.RLock()
        # Holds the nodes that should be running.
        self._processes: dict[Node, subprocess.Popen[bytes]] = {}

    def start_new_cluster(self) -> None:
        for node in self.nodes:
            self._system.prepare_node(node, is_new_cluster=True)
        # Region a then usually has the active controller, the worst case for a fault in a.
        if self.layout.controllers[0] in self.nodes:
            self.start_node(self.layout.controllers[0])
        time.sleep(FIRST_CONTROLLER_DELAY_S)
        self.start_all()

    def start_all(self) -> None:
        for node in self.nodes:
            self.resume_node(node)
            self.start_node(node)

    def restart_exited_nodes(self) -> None:
        """Does what a scheduler would. A Stretchlog node exits when it finds its disk restored."""
        with self._lock:
            for node in self.list_exited_nodes():
                self.unexpected_exits.append(node.label)
                del self._processes[node]
                self.start_node(node)

    def list_exited_nodes(self) -> list[Node]:
        with self._lock:
            return [node for node, process in self._processes.items() if process.poll() is not None]

    def list_pids(self) -> list[int]:
        with self._lock:
            return [process.pid for process in self._processes.values()]

    def get_pid(self, node: Node) -> int:
        with self._lock:
            if node not in self._processes:
                raise ProcessLookupError(f"node {node.label} is not running")
            return self._processes[node].pid

    def start_node(self, node: Node) -> None:
        with self._lock:
            if node not in self._processes:
                self._system.prepare_node(node, is_new_cluster=False)
                self._processes[node] = self._network.start_process(
                    node.host,
                    self.command_prefixes.get(node, []) + self._system.build_command(node),
                    self._log_directory / f"{node.label}.log",
                )

    def kill_node(self, node: Node) -> None:
        self._stop_node(node, signal.SIGKILL)

    def pause_node(self, node: Node) -> None:
        self._send_signal(node, signal.SIGSTOP)

    def resume_node(self, node: Node) -> None:
        self._send_signal(node, signal.SIGCONT)

    def wipe_node(self, node: Node) -> None:
        self.kill_node(node)
        shutil.rmtree(self._system.deployment.get_data_directory(node))
        self.start_node(node)

    def snapshot_node(self, node: Node) -> None:
        directory = self._system.deployment.get_data_directory(node)
        self.pause_node(node)
        try:
            replace_directory(directory.with_suffix(".snapshot"), source=directory)
        finally:
            self.resume_node(node)

    def restore_node(self, node: Node) -> None:
        directory = self._system.deployment.get_data_directory(node)
        self.kill_node(node)
        replace_directory(directory, source=directory.with_suffix(".snapshot"))
        self.start_node(node)

    def restart_all(self, interval_s: float, stop_event: threading.Event) -> int:
        """Restarts one node at a time until stop_event, and returns how many it restarted.

        Waits for a permit before each stop or, without a gate, for interval_s after each start.
        """
        count = 0
        for node in self.layout.list_nodes():
            permit_command = self._system.build_permit_command(node)
            if node in self.nodes:
                if stop_event.is_set() or (
                    permit_command and not self._acquire_permit(node, permit_command, stop_event)
                ):
                    break
                self._stop_node(node, signal.SIGTERM)
                self.start_node(node)
                count += 1
            stop_event.wait(0 if permit_command else interval_s)
        return count

    def _acquire_permit(self, node: Node, command: list[str], stop_event: threading.Event) -> bool:
        process = self._network.start_process(
            node.region, command, self._log_directory / "permits.log"
        )
        while process.poll() is None:
            if stop_event.wait(0.1):
                process.terminate()
                process.wait()
        return process.returncode == 0

    def _send_signal(self, node: Node, signal_number: int) -> None:
        with self._lock:
            if node in self._processes:
                self._processes[node].send_signal(signal_number)

    def _stop_node(self, node: Node, signal_number: int) -> None:
        with self._lock:
            process = self._processes.pop(node, None)
        if process:
            process.send_signal(signal_number)
            try:
                process.wait(STOP_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()


def replace_directory(destination: Path, source: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)
