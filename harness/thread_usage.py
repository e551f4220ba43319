"""Measures the CPU time of threads from /proc, by the role that their names give."""

import contextlib
import re
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from sampler import CLOCK_TICKS_PER_S, read_process_usage

# Linux keeps 15 characters of a name. The first pattern that matches gives the role.
ROLE_PATTERNS = {
    "collector": re.compile(r"Z[A-Z]|G1 |GC Thread|Shenandoah|VM Thread"),
    "compiler": re.compile(r"C[12] Compiler"),
    "storage-background": re.compile(r"storage-backgro"),
    "storage-codec": re.compile(r"storage-codec"),
}
STEAL_FIELD_INDEX = 8
NUMBER_PATTERN = re.compile(r"[-#]?\d+|-$")


@dataclass(frozen=True)
class ThreadSample:
    """The role and the total CPU nanoseconds of each thread, by its id."""

    monotonic_s: float
    threads: dict[int, tuple[str, int]]
    # Includes the threads that have ended.
    process_ns: int
    # The total time that the threads have been runnable without a CPU.
    run_queue_ns: int
    # The total time that the machine's virtual CPUs have waited for their host.
    stolen_ns: int


@dataclass(frozen=True)
class RoleUsage:
    cores: float
    busiest_thread_cores: float


def get_role(thread_name: str) -> str:
    for role, pattern in ROLE_PATTERNS.items():
        if pattern.match(thread_name):
            return role
    return NUMBER_PATTERN.sub("", thread_name)


def sample_threads(pids: Iterable[int]) -> ThreadSample:
    threads = {}
    process_ns = run_queue_ns = 0
    for pid in pids:
        if usage := read_process_usage(pid):
            process_ns += usage[0] * 10**9 // CLOCK_TICKS_PER_S
        for directory in Path(f"/proc/{pid}/task").glob("*"):
            # The thread may have ended.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                role = get_role((directory / "comm").read_text().strip())
                running_ns, waiting_ns, _ = map(int, (directory / "schedstat").read_text().split())
                threads[int(directory.name)] = (role, running_ns)
                run_queue_ns += waiting_ns
    stolen_ticks = int(Path("/proc/stat").read_text().split()[STEAL_FIELD_INDEX])
    stolen_ns = stolen_ticks * 10**9 // CLOCK_TICKS_PER_S
    return ThreadSample(time.monotonic(), threads, process_ns, run_queue_ns, stolen_ns)


def compute_waiting_cores(first: ThreadSample, last: ThreadSample) -> tuple[float, float]:
    """Returns the mean numbers of threads in a run queue, and of CPUs that waited for the host."""
    elapsed_ns = (last.monotonic_s - first.monotonic_s) * 1e9
    return (
        (last.run_queue_ns - first.run_queue_ns) / elapsed_ns,
        (last.stolen_ns - first.stolen_ns) / elapsed_ns,
    )


def compute_role_usage(first: ThreadSample, last: ThreadSample) -> dict[str, RoleUsage]:
    """The threads that ended between the samples have the role "ended"."""
    elapsed_ns = (last.monotonic_s - first.monotonic_s) * 1e9
    cores_by_role = defaultdict(list)
    for thread_id, (role, total_ns) in last.threads.items():
        previous_ns = first.threads.get(thread_id, (role, 0))[1]
        cores_by_role[role].append((total_ns - previous_ns) / elapsed_ns)
    usage = {role: RoleUsage(sum(cores), max(cores)) for role, cores in cores_by_role.items()}
    total_cores = (last.process_ns - first.process_ns) / elapsed_ns
    usage["ended"] = RoleUsage(total_cores - sum(role.cores for role in usage.values()), 0)
    return usage
