"""Measures the CPU time and RSS of processes, and the load of the machine, from /proc."""

import os
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

CLOCK_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
TICK_NAMES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# Indexes into /proc/PID/stat, counted from the field after the command name.
USER_TICKS_FIELD, SYSTEM_TICKS_FIELD, RSS_PAGES_FIELD = 11, 12, 21
# Indexes into /sys/block/DEVICE/stat, which counts sectors and milliseconds, and their factors.
DISK_FIELDS = {
    "disk_read_mb_per_s": (2, 512e-6),
    "disk_written_mb_per_s": (6, 512e-6),
    "disk_busy_percent": (9, 0.1),
}


def sleep_until(epoch_s: float) -> None:
    time.sleep(max(0, epoch_s - time.time()))


def read_machine_ticks() -> dict[str, int]:
    fields = Path("/proc/stat").read_text().split()[1:]
    return {name: int(field) for name, field in zip(TICK_NAMES, fields, strict=False)}


def read_disk_counters() -> dict[str, float]:
    """Returns the totals of all block devices, each named by its rate of change."""
    devices = [path.read_text().split() for path in Path("/sys/block").glob("*/stat")]
    return {
        name: factor * sum(int(fields[index]) for fields in devices)
        for name, (index, factor) in DISK_FIELDS.items()
    }


def read_process_usage(pid: int) -> tuple[int, int] | None:
    """Returns CPU ticks and RSS bytes, or None if the process has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return None
    ticks = int(fields[USER_TICKS_FIELD]) + int(fields[SYSTEM_TICKS_FIELD])
    return ticks, int(fields[RSS_PAGES_FIELD]) * PAGE_BYTES


def measure_usage(
    list_pids: Callable[[], Mapping[str, Sequence[int]]], end_epoch_s: float
) -> dict[str, dict[str, float]]:
    """Samples the process groups of list_pids every second until end_epoch_s."""
    start_epoch_s, first_machine_ticks = time.time(), read_machine_ticks()
    first_disk_counters = read_disk_counters()
    last_ticks_by_pid: dict[int, int] = {}
    ticks_by_group: dict[str, int] = {}
    peak_rss_bytes: dict[str, int] = {}

    def take_sample() -> None:
        for group, pids in list_pids().items():
            ticks, rss_bytes = 0, 0
            for pid in pids:
                if usage := read_process_usage(pid):
                    ticks += usage[0] - last_ticks_by_pid.get(pid, 0)
                    last_ticks_by_pid[pid] = usage[0]
                    rss_bytes += usage[1]
            # A group's first sample is its baseline; later processes count from zero.
            ticks_by_group[group] = ticks_by_group[group] + ticks if group in ticks_by_group else 0
            peak_rss_bytes[group] = max(peak_rss_bytes.get(group, 0), rss_bytes)

    take_sample()
    while time.time() < end_epoch_s:
        sleep_until(min(time.time() + 1, end_epoch_s))
        take_sample()

    elapsed_s = time.time() - start_epoch_s
    ticks_per_core = elapsed_s * CLOCK_TICKS_PER_S
    machine = {
        name: ticks - first_machine_ticks[name] for name, ticks in read_machine_ticks().items()
    }
    total_ticks = max(1, sum(machine.values()))
    machine["busy"] = total_ticks - machine["idle"] - machine["iowait"]
    ticks_by_group["other"] = max(
        0, machine["busy"] - machine["steal"] - sum(ticks_by_group.values())
    )
    return {
        "cores": {
            group: round(ticks / ticks_per_core, 2) for group, ticks in ticks_by_group.items()
        },
        "peak_rss_gib": {group: round(size / 2**30, 2) for group, size in peak_rss_bytes.items()},
        "machine": {
            "core_count": os.cpu_count() or 0,
            **{
                f"{name}_percent": round(100 * machine[name] / total_ticks, 1)
                for name in ("busy", "iowait", "steal")
            },
            **{
                name: round((value - first_disk_counters[name]) / elapsed_s, 1)
                for name, value in read_disk_counters().items()
            },
        },
    }
