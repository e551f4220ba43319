"""Applies a scheduled fault to one node of this machine."""

import contextlib
import errno
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from history import RETENTION_MS
from machine import Machine, wait_for_exit, wait_until
from schedule import ALL_NODES, ScheduledFault
from temporary_broker import TemporaryBroker, request_move
from topology import Node

# Shorter than the interval between episodes, so that two regions never lose disks at once.
DISK_LOSS_TIMEOUT_S = 15
ROLLING_RESTART_TIMEOUT_S = 300
FAILED_IO_EXIT_TIMEOUT_S = 45
FILLER_FILE = "filler"
SYNC_CALLS = "fsync,fdatasync"
# A WAL commit is a synchronous write.
WRITE_CALLS = "pwrite64"


def copy_directory(source: Path, destination: Path) -> bool:
    shutil.rmtree(destination, ignore_errors=True)
    if subprocess.run(["cp", "-a", source, destination]).returncode != 0:
        shutil.rmtree(destination, ignore_errors=True)
    return destination.exists()


def stop_strace(strace: subprocess.Popen[bytes]) -> None:
    """strace can hang while it detaches from an exiting process, which then cannot be reaped."""
    strace.terminate()
    wait_until(lambda: strace.poll() is not None, 1)
    strace.kill()
    strace.wait()


class NodeFault:
    """Each action returns whether the fault took effect; only then is it recorded."""

    def __init__(self, machine: Machine, node: Node, fault: ScheduledFault, end_ms: int) -> None:
        self._machine = machine
        self._topology = machine.topology
        self._node = node
        self._fault = fault
        self._schedule_end_ms = end_ms
        self._random = random.Random(fault.seed)
        self._directory = self._topology.get_node_directory(node)
        self._snapshot = machine.output_directory / f"snapshot-{node.node_id}"
        self._start_ms = machine.get_time_ms()

    def apply_fault(self) -> None:
        actions: dict[str, Callable[[], bool]] = {
            "kill": lambda: self._send_signal(signal.SIGKILL),
            # An orderly stop that ignores the gate.
            "terminate": lambda: self._send_signal(signal.SIGUSR1),
            "pause": self._pause_process,
            "pause-controllers": self._pause_process,
            "kill-supervisor": self._machine.kill_supervisor,
            "snapshot": self._take_snapshot,
            "wipe": lambda: self._change_disk(lambda: shutil.rmtree(self._directory)),
            "restore": self._restore_snapshot,
            "corrupt": lambda: self._change_disk(self._overwrite_random_bytes),
            "slow-disk": lambda: self._delay_calls(
                self._fault.delay_ms or self._random.choice([100, 400, 1000, 2500])
            ),
            "stall-disk": lambda: self._delay_calls(8000),
            "fill-disk": self._fill_disk,
            "fail-fsync": lambda: self._fail_call(SYNC_CALLS),
            "fail-write": lambda: self._fail_call(WRITE_CALLS),
            "jump-clock": self._jump_clock,
            "move": self._move_replica,
            "temporary-broker": TemporaryBroker(
                self._machine, int(self._fault.start_s)
            ).run_life_cycle,
            "replace-disk": self._replace_disk,
            "gated-restart": lambda: self._restart_node(
                60, "broker", "restart", self._node.node_id
            ),
            "rolling-restart": lambda: self._restart_node(
                ROLLING_RESTART_TIMEOUT_S, "rolling-restart"
            ),
        }
        try:
            if actions[self._fault.name]():
                self._record_fault(self._fault.name)
        except OSError as error:
            print(f"{self._fault.name} of node {self._node.node_id} failed: {error}", flush=True)

    def _record_fault(self, name: str) -> None:
        self._machine.record_fault(name, self._node.node_id, self._start_ms)

    def _send_signal(self, signal_number: int) -> bool:
        pid = self._machine.get_pid(self._node)
        os.kill(pid, signal_number)
        return wait_for_exit(pid)

    @contextlib.contextmanager
    def _suspend_process(self) -> Iterator[None]:
        pid = self._machine.get_pid(self._node)
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def _pause_process(self) -> bool:
        with self._suspend_process():
            time.sleep(self._fault.duration_s)
        return True

    def _take_snapshot(self) -> bool:
        incomplete = self._snapshot.with_suffix(".incomplete")
        with self._machine.suspend_restarts(), self._suspend_process():
            shutil.rmtree(self._snapshot, ignore_errors=True)
            copy_directory(self._directory, incomplete)
            incomplete.rename(self._snapshot)
        return True

    def _restore_snapshot(self) -> bool:
        return self._snapshot.exists() and self._change_disk(
            lambda: copy_directory(self._snapshot, self._directory)
        )

    def _can_lose_region(self) -> bool:
        try:
            status = self._topology.call_admin_api(self._node.region, "status")
        except OSError:
            return False
        regions = {region["name"]: region["canBeLost"] for region in status["regions"]}
        return not status["isStale"] and bool(regions[self._node.region])

    def _change_disk(self, change: Callable[[], object]) -> bool:
        """Losing the disks of two regions may lose data, so the other two must be in sync."""
        if not wait_until(self._can_lose_region, DISK_LOSS_TIMEOUT_S):
            self._machine.record_skipped_fault(self._fault.name)
            return False
        with self._machine.suspend_restarts():
            self._start_ms = self._machine.get_time_ms()
            self._send_signal(signal.SIGKILL)
            # Other threads of the process can still be completing a write.
            time.sleep(0.5)
            change()
            subprocess.run(["sync", "--file-system", self._topology.data_directory], check=True)
        return True

    def _overwrite_random_bytes(self) -> None:
        paths = sorted(self._directory.rglob("*"))
        paths = [path for path in paths if path.is_file() and path.stat().st_size > 8192]
        for path in self._random.sample(paths, min(20, len(paths))):
            with path.open("r+b") as file:
                file.seek(self._random.randrange(path.stat().st_size - 4))
                file.write(self._random.randbytes(4))

    def _fill_disk(self) -> bool:
        filler = self._topology.data_directory / FILLER_FILE
        self._machine.record_fault_start(self._fault.name, self._node.node_id, self._start_ms)
        with filler.open("ab") as file:
            length = 2**30
            while length >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, length)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    length //= 2
        time.sleep(self._fault.duration_s)
        filler.unlink(missing_ok=True)
        return True

    def _start_strace(self, calls: str, injection: str) -> tuple[subprocess.Popen[bytes], Path]:
        name = f"{self._fault.name}-{self._node.node_id}-{self._start_ms}.strace"
        trace_file = self._machine.output_directory / name
        trace_file.touch()
        command = ["strace", "-f", "-y", "-qq", "-o", str(trace_file), "-e", "signal=none"]
        command += ["-e", f"trace={calls}", "-e", f"inject={calls}:{injection}"]
        command += ["-p", str(self._machine.get_pid(self._node))]
        return subprocess.Popen(command), trace_file

    def _delay_calls(self, delay_ms: int) -> bool:
        injection = f"delay_enter={delay_ms}ms"
        strace, trace_file = self._start_strace(f"{SYNC_CALLS},{WRITE_CALLS}", injection)
        is_delayed = wait_until(lambda: trace_file.stat().st_size, self._fault.duration_s)
        if is_delayed:
            self._machine.record_fault_start(self._fault.name, self._node.node_id, self._start_ms)
            elapsed_s = (self._machine.get_time_ms() - self._start_ms) / 1000
            wait_until(lambda: strace.poll() is not None, self._fault.duration_s - elapsed_s)
        stop_strace(strace)
        return is_delayed

    def _fail_call(self, calls: str) -> bool:
        """Fails only each thread's next call, so a node that retried it would keep running."""
        pid = self._machine.get_pid(self._node)
        strace, trace_file = self._start_strace(calls, "error=EIO:when=1")
        wait_until(lambda: strace.poll() is not None or "INJECTED" in trace_file.read_text(), 30)
        stop_strace(strace)
        if "INJECTED" not in trace_file.read_text():
            return False
        if not wait_for_exit(pid, FAILED_IO_EXIT_TIMEOUT_S):
            self._record_fault("ignored-io-error")
        return True

    def _jump_clock(self) -> bool:
        """A clock that is far ahead expires records early, so it must precede those read back."""
        remaining_ms = self._schedule_end_ms - self._start_ms - self._fault.duration_s * 1000
        max_offset_s = 3600 if remaining_ms > RETENTION_MS else 60
        offset_s = self._random.choice([-3600, -60, -2, 2, 60, 3600])
        self._machine.clock.set_offset(min(offset_s, max_offset_s))
        time.sleep(self._fault.duration_s)
        self._machine.clock.set_offset(0)
        return True

    def _move_replica(self) -> bool:
        target = self._random.choice(self._topology.list_nodes(self._node.region, "broker"))
        request_move(self._topology, target, self._random)
        return True

    def _run_gated_command(self, timeout_s: int, *arguments: object) -> bool:
        remaining_s = max(1, (self._schedule_end_ms - self._start_ms) // 1000)
        timeout = f"--timeout={min(timeout_s, remaining_s)}s"
        process = subprocess.run(self._topology.create_command(*arguments, timeout))
        self._record_fault("permit-request")
        if "rolling-restart" in arguments:
            self._machine.record_fault("permit-request", ALL_NODES, self._start_ms)
        return process.returncode == 0

    def _stop_under_permit(self, pid: int) -> None:
        os.kill(pid, signal.SIGTERM)
        self._machine.record_gated_stop(self._node.node_id, pid)

    def _restart_node(self, timeout_s: int, *supervised_command: object) -> bool:
        if self._topology.is_supervised:
            return self._run_gated_command(timeout_s, *supervised_command)
        if not self._run_gated_command(timeout_s, "permit", "acquire", self._node.node_id):
            return False
        self._stop_under_permit(self._machine.get_pid(self._node))
        return True

    def _replace_disk(self) -> bool:
        node_id = self._node.node_id
        if self._topology.is_supervised:
            self._run_gated_command(DISK_LOSS_TIMEOUT_S, "broker", "replace-disk", node_id)
            # Machine records this fault when the supervisor applies it.
            return False
        command = ("permit", "acquire", node_id, "--wipes-disk")
        if not self._run_gated_command(DISK_LOSS_TIMEOUT_S, *command):
            return False
        with self._machine.suspend_restarts():
            self._start_ms = self._machine.get_time_ms()
            self._stop_under_permit(self._machine.get_pid(self._node))
            shutil.rmtree(self._directory)
        return True
