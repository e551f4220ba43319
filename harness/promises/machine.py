"""Runs the nodes of one machine, and records when their processes stop."""

import contextlib
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from clock import Clock
from history import HistoryWriter
from topology import Node, Topology

POLL_INTERVAL_S = 0.05


def start_daemon(task: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=task, args=arguments, daemon=True).start()


def wait_until(condition: Callable[[], object], timeout_s: float = float("inf")) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_S)
    return True


def is_running(pid: int) -> bool:
    """Returns False for a process that has exited, even if it has not been reaped."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][:1] not in "ZX"
    except OSError:
        return False


def wait_for_exit(pid: int, timeout_s: float = float("inf")) -> bool:
    return wait_until(lambda: not is_running(pid), timeout_s)


class Machine:
    """`output_directory` must survive a power loss of the data directory's file system."""

    def __init__(self, topology: Topology, host: str, output_directory: Path, clock: Clock) -> None:
        self.clock = clock
        self.topology = topology
        self.host = host
        self.output_directory = output_directory
        self.nodes = [node for node in topology.nodes if node.host == host]
        regions = {client: region for region, client in topology.client_hosts.items()}
        self.region = self.nodes[0].region if self.nodes else regions[host]
        self._history = HistoryWriter(output_directory, self.region, f"machine-{host}")
        self._pids: dict[int, int] = {}
        self._supervisor: subprocess.Popen[str] | None = None
        self._start_lock = threading.Lock()

    def get_time_ms(self) -> int:
        return self.clock.get_time_ms()

    def record_fault(self, name: str, node_id: int, start_ms: int) -> None:
        self._history.write_event("fault", name, node_id, start_ms, self.get_time_ms())

    def record_skipped_fault(self, name: str) -> None:
        self._history.write_event("error", "skipped-fault", self.get_time_ms(), name)

    def record_fault_start(self, name: str, node_id: int, start_ms: int) -> None:
        self._history.write_event("begin", name, node_id, start_ms)

    def get_pid(self, node: Node) -> int:
        pid = self._pids.get(node.node_id)
        if pid is None or not is_running(pid):
            raise ProcessLookupError(f"node {node.node_id} is not running")
        return pid

    def signal_supervisor(self, signal_number: int) -> bool:
        if self._supervisor:
            self._supervisor.send_signal(signal_number)
        return self._supervisor is not None

    def kill_supervisor(self) -> bool:
        with self._start_lock:
            return self.signal_supervisor(signal.SIGKILL)

    @contextlib.contextmanager
    def suspend_restarts(self) -> Iterator[None]:
        with self._start_lock:
            self.signal_supervisor(signal.SIGSTOP)
            try:
                yield
            finally:
                self.signal_supervisor(signal.SIGCONT)

    def start_nodes(self) -> None:
        """Takes a heartbeat file of an earlier start as evidence of a power loss."""
        heartbeat_file = self.output_directory / "heartbeat"
        for node in self.nodes:
            if heartbeat_file.exists():
                self.record_fault("power-loss", node.node_id, int(heartbeat_file.read_text()))
            elif node.role == "controller":
                command = self.topology.create_command("init", "--controller-id", node.node_id)
                subprocess.run(command, check=True)
        start_daemon(self._write_heartbeats, heartbeat_file)
        if not self.topology.is_supervised:
            for node in self.nodes:
                start_daemon(self.run_node, node, self.topology.config_file)
        else:
            start_daemon(self._run_supervisor)

    def _write_heartbeats(self, path: Path) -> None:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        while True:
            os.pwrite(descriptor, str(self.get_time_ms()).encode(), 0)
            time.sleep(POLL_INTERVAL_S)

    def run_node(self, node: Node, config_file: Path) -> None:
        """Restarts the node when it exits, as the systemd unit does, while `config_file` exists."""
        command = self.topology.create_command(
            "run", node.role, "--id", node.node_id, config_file=config_file
        )
        with (self.output_directory / f"{node.role}-{node.node_id}.log").open("a") as log:
            while config_file.exists():
                with self._start_lock:
                    process = subprocess.Popen(command, stdout=log, stderr=log)
                self._watch_process(node.node_id, process.pid)
                print(f"Exit code: {process.wait()}", file=log, flush=True)
                time.sleep(1)

    def _run_supervisor(self) -> None:
        command = self.topology.create_command("run", "supervisor", "--region", self.region)
        # In the data directory, the nodes' logs would lose their last lines in a power loss.
        logs = self.topology.data_directory / f"supervisor-{self.region}" / "logs"
        if not logs.exists():
            logs.parent.mkdir(exist_ok=True)
            logs.symlink_to(self.output_directory.resolve())
        while True:
            with self._start_lock:
                self._supervisor = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
            for line in self._supervisor.stderr or []:
                print(line, end="", flush=True)
                self._handle_supervisor_log(line)
            print(f"Supervisor's exit code: {self._supervisor.wait()}", flush=True)
            time.sleep(1)

    def _handle_supervisor_log(self, line: str) -> None:
        if match := re.search(r"(Started|Adopted|Stopping) node (\d+) with pid (\d+)", line):
            task = self.record_gated_stop if match[1] == "Stopping" else self._watch_process
            start_daemon(task, int(match[2]), int(match[3]))
        elif match := re.search(r"Node (\d+) hangs; sending SIGKILL", line):
            start_daemon(self.record_gated_stop, int(match[1]), self._pids[int(match[1])])
        # The task can outlive the command that requested it.
        elif match := re.search(r"restart node (\d+) with an empty disk\) is STOPPING", line):
            self.record_fault("replace-disk", int(match[1]), self.get_time_ms())

    def record_gated_stop(self, node_id: int, pid: int) -> None:
        """Records the interval from the signal, which has just been sent, to the exit."""
        start_ms = self.get_time_ms()
        wait_for_exit(pid)
        self.record_fault("gated-stop", node_id, start_ms)

    def _watch_process(self, node_id: int, pid: int) -> None:
        if self._pids.get(node_id) != pid:
            self._pids[node_id] = pid
            wait_for_exit(pid)
            self._history.write_event("exit", node_id, self.get_time_ms())
