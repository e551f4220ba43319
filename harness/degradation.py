"""Degrades the CPU or the disk of one broker of this machine."""

import contextlib
import errno
import os
import shutil
import signal
import struct
import threading
import time
from collections.abc import Callable
from pathlib import Path

from workload import HARNESS_DIRECTORY

SLOW_DISK_LIBRARY = HARNESS_DIRECTORY / "build/slow_disk.so"
CPU_SAMPLE_S = 3
# The default period of a Linux CPU quota.
QUOTA_PERIOD_S = 0.1
QUOTA_POLL_INTERVAL_S = 0.001
CPUCLOCK_SCHED = 2


def read_cpu_seconds(pid: int) -> float:
    # The clock id that clock_getcpuclockid returns, which Python lacks.
    return time.clock_gettime(~pid << 3 | CPUCLOCK_SCHED)


def fill_file_system(filler: Path) -> None:
    """ext4 and XFS keep what they have allocated when they run out of space."""
    with filler.open("ab") as file:
        try:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(filler).total)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


class Degradation:
    """Each degradation lasts until recover_broker."""

    def __init__(self, data_directory: Path) -> None:
        self._delay_file = data_directory.with_suffix(".delay")
        self._filler = data_directory / "filler"
        self._needed_cores = 0.0
        self._recovered = threading.Event()
        self._threads: list[threading.Thread] = []

    def prepare_slow_disk(self) -> list[str]:
        """Returns the prefix of the broker's command that set_write_delay needs."""
        if not SLOW_DISK_LIBRARY.exists():
            raise FileNotFoundError(f"slow-disk needs {SLOW_DISK_LIBRARY} from harness/build.sh")
        self._delay_file.parent.mkdir(parents=True, exist_ok=True)
        self._delay_file.write_bytes(bytes(4))
        return ["env", f"LD_PRELOAD={SLOW_DISK_LIBRARY}", f"SLOW_DISK_FILE={self._delay_file}"]

    def set_write_delay(self, delay_ms: float) -> None:
        with self._delay_file.open("r+b") as file:
            file.write(struct.pack("I", round(delay_ms * 1000)))

    def fill_disk(self) -> None:
        fill_file_system(self._filler)

    def measure_needed_cores(self, pid: int) -> None:
        """Takes CPU_SAMPLE_S."""
        first_cpu_s, start_s = read_cpu_seconds(pid), time.monotonic()
        time.sleep(CPU_SAMPLE_S)
        self._needed_cores = (read_cpu_seconds(pid) - first_cpu_s) / (time.monotonic() - start_s)

    def throttle_cpu(self, pid: int, percent: float) -> None:
        """Limits the process to `percent` of the result of measure_needed_cores."""
        quota_s = self._needed_cores * percent / 100 * QUOTA_PERIOD_S
        limit_s = read_cpu_seconds(pid)

        def run_period() -> None:
            nonlocal limit_s
            end_s = time.monotonic() + QUOTA_PERIOD_S
            # An overrun is charged to the next period; unused quota expires.
            limit_s = min(limit_s, read_cpu_seconds(pid)) + quota_s
            while read_cpu_seconds(pid) < limit_s:
                if time.monotonic() >= end_s:
                    return
                os.kill(pid, signal.SIGCONT)
                time.sleep(QUOTA_POLL_INTERVAL_S)
            os.kill(pid, signal.SIGSTOP)
            self._recovered.wait(end_s - time.monotonic())

        self._repeat_until_recovery(pid, run_period)

    def pause_repeatedly(self, pid: int, pause_ms: float, run_ms: float) -> None:
        def run_period() -> None:
            os.kill(pid, signal.SIGSTOP)
            self._recovered.wait(pause_ms / 1000)
            os.kill(pid, signal.SIGCONT)
            self._recovered.wait(run_ms / 1000)

        self._repeat_until_recovery(pid, run_period)

    def recover_broker(self) -> None:
        self._recovered.set()
        while self._threads:
            self._threads.pop().join()
        self._recovered.clear()
        self._filler.unlink(missing_ok=True)
        if self._delay_file.exists():
            self.set_write_delay(0)

    def _repeat_until_recovery(self, pid: int, run_period: Callable[[], None]) -> None:
        def run_periods() -> None:
            # The signals and the CPU clock fail once the process has exited.
            with contextlib.suppress(OSError):
                while not self._recovered.is_set():
                    run_period()
                os.kill(pid, signal.SIGCONT)

        self._threads.append(threading.Thread(target=run_periods, daemon=True))
        self._threads[-1].start()
