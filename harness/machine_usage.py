#!/usr/bin/env python3
"""Appends this machine's CPU, disk and network counters to a file, as JSON lines, until killed."""

import argparse
import contextlib
import json
import time
from collections import Counter
from pathlib import Path

from sampler import CLOCK_TICKS_PER_S, read_disk_counters, read_machine_ticks
from thread_usage import get_role

SAMPLE_INTERVAL_S = 2
SENT_BYTES_FIELD = 8


def read_network_counters() -> dict[str, float]:
    """A tunnel's traffic passes two interfaces, so only the busiest one counts."""
    interfaces = Path("/proc/net/dev").read_text().splitlines()[2:]
    names, values = (
        line.split()
        for line in Path("/proc/net/snmp").read_text().splitlines()
        if line.startswith("Tcp:")
    )
    tcp_counters = dict(zip(names, values, strict=True))
    return {
        "sent_bytes": max(int(line.split(":")[1].split()[SENT_BYTES_FIELD]) for line in interfaces),
        "sent_segments": int(tcp_counters["OutSegs"]),
        "retransmitted_segments": int(tcp_counters["RetransSegs"]),
    }


class JavaThreadCounters:
    """Adds up, by role, how long the JVMs' threads ran and how long they waited for a core."""

    def __init__(self) -> None:
        self._previous_ns: dict[str, list[int]] = {}
        self._totals_ns: Counter[str] = Counter()

    def read_totals_s(self) -> dict[str, float]:
        for process in Path("/proc").glob("[0-9]*"):
            # The process or one of its threads may have ended.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (process / "comm").read_text() == "java\n":
                    for thread in (process / "task").iterdir():
                        self._count_thread(thread)
        return {name: round(total / 1e9, 3) for name, total in self._totals_ns.items()}

    def _count_thread(self, thread: Path) -> None:
        role = get_role((thread / "comm").read_text().strip())
        times_ns = [int(field) for field in (thread / "schedstat").read_text().split()[:2]]
        previous_ns = self._previous_ns.get(thread.name, [0, 0])
        for state, now, before in zip(("running", "runnable"), times_ns, previous_ns, strict=True):
            self._totals_ns[f"{state}:{role}"] += max(0, now - before)
        self._previous_ns[thread.name] = times_ns


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="named usage-HOST.jsonl for time_table.py")
    parser.add_argument("--threads", action="store_true", help="also record the JVMs' threads")
    options = parser.parse_args()
    threads = JavaThreadCounters()
    with options.output.open("a") as output:
        while True:
            sample = {"epoch_s": time.time()}
            values = {
                **{f"{name}_s": n / CLOCK_TICKS_PER_S for name, n in read_machine_ticks().items()},
                **read_disk_counters(),
                **read_network_counters(),
                **(threads.read_totals_s() if options.threads else {}),
            }
            print(json.dumps({**sample, "values": values}), file=output, flush=True)
            time.sleep(SAMPLE_INTERVAL_S)


if __name__ == "__main__":
    main()
