"""Moves the wall clock of a machine's nodes."""

import os
import time
from pathlib import Path

from history import get_time_ms

FAKETIME_ENVIRONMENT = {
    "FAKETIME_CACHE_DURATION": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    # Otherwise every timed wait of a JVM returns at once.
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}


class Clock:
    """Unless `sets_system_clock`, it affects only the processes that this one starts later."""

    def __init__(self, output_directory: Path, sets_system_clock: bool) -> None:
        self._sets_system_clock = sets_system_clock
        boot_time_file = output_directory / "boot-time"
        if not boot_time_file.exists():
            boot_time_file.write_text(str(get_time_ms() - time.monotonic_ns() // 1_000_000))
        self._boot_time_ms = int(boot_time_file.read_text())
        offset_file = output_directory.resolve() / "clock-offset"
        self._offset_descriptor = os.open(offset_file, os.O_WRONLY | os.O_CREAT)
        self._write_offset(0)
        if not sets_system_clock:
            preload_faketime(offset_file)

    def get_time_ms(self) -> int:
        """Is unaffected by clock jumps."""
        return self._boot_time_ms + time.monotonic_ns() // 1_000_000

    def set_offset(self, offset_s: int) -> None:
        if self._sets_system_clock:
            time.clock_settime(time.CLOCK_REALTIME, self.get_time_ms() / 1000 + offset_s)
        else:
            self._write_offset(offset_s)

    def _write_offset(self, offset_s: int) -> None:
        """The fixed width lets one write replace the content, so the file is never empty."""
        os.pwrite(self._offset_descriptor, f"{offset_s:+08d}\n".encode(), 0)


def preload_faketime(offset_file: Path) -> None:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if library is None:
        raise FileNotFoundError("clock jumps need /usr/lib/*/faketime/libfaketimeMT.so.1")
    os.environ.update(
        FAKETIME_ENVIRONMENT, LD_PRELOAD=str(library), FAKETIME_TIMESTAMP_FILE=str(offset_file)
    )
