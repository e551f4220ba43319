"""Parses a directory of history files."""

import os
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from history import TOPICS

# Partitions are checked in parallel, in shards named by the last digit of their index.
SHARDS = "0123456789"


class Send(NamedTuple):
    """An acknowledged or failed send; `error` is empty for the former."""

    record_id: int
    scheduled_ms: int
    end_ms: int
    region: str
    source: str
    partition: str = ""
    offset: int = -1
    key: str = ""
    error: str = ""


class Delivery(NamedTuple):
    """A delivered record or, without an id, a seek; a seek to offset -1 is an assignment."""

    offset: int
    record_id: int | None
    time_ms: int


class Reader(NamedTuple):
    """One consumer process's view of one partition."""

    region: str
    file_name: str
    group: str
    partition: str


class OffsetEvent(NamedTuple):
    time_ms: int
    offset: int


class Fault(NamedTuple):
    name: str
    region: str
    node_id: int
    start_ms: int
    end_ms: int


class Log(NamedTuple):
    start_offset: int
    end_offset: int
    time_ms: int
    records: list[tuple[int, int]]


class Probe(NamedTuple):
    from_region: str
    to_region: str
    broker_id: int
    second: int


class Interval(NamedTuple):
    start_ms: int
    end_ms: int


class BootstrapAttempt(NamedTuple):
    region: str
    # A producer's id or a reader's group.
    client: str
    address: str
    interval: Interval


class Wait(NamedTuple):
    """A wait over the limit; `issue` is empty for a violation."""

    start_ms: int
    end_ms: int
    wait_ms: int
    name: str
    client: str
    issue: str


def list_seconds(start_ms: int, end_ms: int) -> range:
    return range(start_ms // 1000, end_ms // 1000 + 1)


class Events:
    def __init__(self) -> None:
        self.modes: dict[int, str] = {}
        self.acks: list[Send] = []
        self.failures: list[Send] = []
        self.deliveries: dict[Reader, list[Delivery]] = defaultdict(list)
        self.commits: dict[tuple[str, str], list[OffsetEvent]] = defaultdict(list)
        self.committed: dict[tuple[str, str], list[OffsetEvent]] = defaultdict(list)
        self.latest: dict[str, list[OffsetEvent]] = defaultdict(list)
        self.logs: dict[str, dict[str, Log]] = defaultdict(dict)
        self.probes: dict[Probe, set[bool]] = defaultdict(set)
        self.brokers_by_address: dict[str, tuple[str, int]] = {}
        self.bootstrap_attempts: list[BootstrapAttempt] = []
        # By the client's region and name: the time and address.
        self.connects: dict[tuple[str, str], list[tuple[int, str]]] = defaultdict(list)
        # By producer id and partition.
        self.starved_intervals: dict[tuple[int, str], list[Interval]] = defaultdict(list)
        # By the probe's region and the broker's id.
        self.answer_times: dict[tuple[str, int], list[int]] = defaultdict(list)
        self.late_seconds: dict[int, set[int]] = defaultdict(set)
        self.statuses: list[tuple[int, ...]] = []
        self.degraded_times: dict[int, list[int]] = defaultdict(list)
        self.draining_times: dict[int, list[int]] = defaultdict(list)
        self.elections: dict[tuple[str, str], list[int]] = defaultdict(list)
        self.send_counts: dict[int, int] = {}
        self.placements: dict[int, list[set[int]]] = {}
        # By the probe's region and second.
        self.reachable_peer_ids: dict[tuple[str, int], set[int]] = defaultdict(set)
        self.added_broker_regions: dict[tuple[str, int], set[str]] = defaultdict(set)
        self.exits: list[tuple[int, int]] = []
        self.unrecovered_times: list[int] = []
        self.faults: list[Fault] = []
        self._open_faults: set[tuple[str, int, int]] = set()
        self.errors: Counter[str] = Counter()
        self.fatal_errors: list[str] = []

    def add_lines(self, file_name: str, lines: Iterable[str]) -> None:
        region, source = file_name.split(".")[:2]
        stored: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for line in lines:
            match line.split():
                case ["delivery", group, partition, offset, record_id, time]:
                    reader = Reader(region, file_name, group, partition)
                    self.deliveries[reader].append(Delivery(int(offset), int(record_id), int(time)))
                case ["stored", partition, offset, record_id]:
                    stored[partition].append((int(offset), int(record_id)))
                case ["ack", record_id, start, end, partition, offset, key]:
                    times = int(start), int(end)
                    self.acks.append(
                        Send(int(record_id), *times, region, source, partition, int(offset), key)
                    )
                case ["failure", record_id, start, end, error]:
                    times = int(start), int(end)
                    self.failures.append(Send(int(record_id), *times, region, source, error=error))
                case ["assign", group, partition, time]:
                    reader = Reader(region, file_name, group, partition)
                    self.deliveries[reader].append(Delivery(-1, None, int(time)))
                case ["seek", group, partition, offset, time]:
                    reader = Reader(region, file_name, group, partition)
                    self.deliveries[reader].append(Delivery(int(offset), None, int(time)))
                case ["commit", group, partition, offset, _, end]:
                    self.commits[group, partition].append(OffsetEvent(int(end), int(offset)))
                case ["committed", group, partition, offset, start]:
                    self.committed[group, partition].append(OffsetEvent(int(start), int(offset)))
                case ["latest", partition, offset, start]:
                    self.latest[partition].append(OffsetEvent(int(start), int(offset)))
                case ["range", partition, start, end, time]:
                    log = Log(int(start), int(end), int(time), stored[partition])
                    self.logs[partition][region] = log
                case ["probe", to_region, broker_id, start, result]:
                    probe = Probe(region, to_region, int(broker_id), int(start) // 1000)
                    self.probes[probe].add(result == "1")
                case ["address", to_region, broker_id, address]:
                    self.brokers_by_address[address] = to_region, int(broker_id)
                case ["bootstrap", client, address, start, end]:
                    interval = Interval(int(start), int(end))
                    self.bootstrap_attempts.append(
                        BootstrapAttempt(region, client, address, interval)
                    )
                case ["connect", client, address, time]:
                    self.connects[region, client].append((int(time), address))
                case ["starved", producer_id, partition, start, end]:
                    interval = Interval(int(start), int(end))
                    self.starved_intervals[int(producer_id), partition].append(interval)
                case ["answer", broker_id, end]:
                    self.answer_times[region, int(broker_id)].append(int(end))
                case ["late", broker_id, start]:
                    self.late_seconds[int(broker_id)].add(int(start) // 1000)
                case ["producer", producer_id, mode]:
                    self.modes[int(producer_id)] = mode
                case ["status", *numbers]:
                    self.statuses.append(tuple(map(int, numbers)))
                case ["degraded", broker_id, time]:
                    self.degraded_times[int(broker_id)].append(int(time))
                case ["draining", broker_id, time]:
                    self.draining_times[int(broker_id)].append(int(time))
                case ["placement", time, *replica_sets]:
                    placement = [set(map(int, ids.split(","))) for ids in replica_sets]
                    self.placements[int(time)] = placement
                case ["added", to_region, start]:
                    self.added_broker_regions[region, int(start) // 1000].add(to_region)
                case ["peer", node_id, start]:
                    self.reachable_peer_ids[region, int(start) // 1000].add(int(node_id))
                case ["sent", producer_id, count]:
                    self.send_counts[int(producer_id)] = int(count)
                case ["exit", node_id, time]:
                    self.exits.append((int(node_id), int(time)))
                case ["unrecovered", time]:
                    self.unrecovered_times.append(int(time))
                case ["forbidden", _, result]:
                    self.errors[f"forbidden:{result}"] += 1
                case ["elections", broker_id, incarnation, count]:
                    self.elections[broker_id, incarnation].append(int(count))
                case ["fault", name, node_id, start, end]:
                    self._add_fault(Fault(name, region, int(node_id), int(start), int(end)))
                case ["begin", name, node_id, start]:
                    self._open_faults.add((name, int(node_id), int(start)))
                case ["error", operation, _, error]:
                    self.errors[f"{operation}:{error}"] += 1
                case ["fatal", time, error]:
                    self.fatal_errors.append(f"{file_name} {time} {error}")
                case _:
                    raise ValueError(f"{file_name} has an invalid line: {line!r}")

    def _add_fault(self, fault: Fault) -> None:
        self.faults.append(fault)
        self._open_faults.discard((fault.name, fault.node_id, fault.start_ms))
        for name, node_id, start_ms in list(self._open_faults):
            if fault.name == "power-loss" and node_id == fault.node_id:
                self._add_fault(Fault(name, fault.region, node_id, start_ms, fault.start_ms))

    def get_mode(self, record_id: int) -> str:
        return self.modes.get(record_id >> 32, "unknown")


def read_events(directory: Path, shard: str) -> Events:
    """Reads the events of the partitions of `shard`, and those that name no partition."""
    events = Events()
    digits = "".join(digit for digit in SHARDS if digit != shard)
    command = ["grep", "-vE", f" ({'|'.join(TOPICS)})-[0-9]*[{digits}] "]
    environment = os.environ | {"LC_ALL": "C"}
    for path in sorted(directory.rglob("*.history")):
        with subprocess.Popen(
            [*command, path], stdout=subprocess.PIPE, text=True, env=environment
        ) as grep:
            events.add_lines(path.name, grep.stdout or [])
        if grep.returncode not in (0, 1):
            raise subprocess.CalledProcessError(grep.returncode, grep.args)
    return events


class Findings:
    """Violations with their first examples, and the figures that show what was checked."""

    def __init__(self) -> None:
        self.violations: Counter[str] = Counter()
        self.expected_failures: Counter[str] = Counter()
        self.examples: list[str] = []
        self.waits: list[Wait] = []
        self.counts: Counter[str] = Counter()
        self.maxima: Counter[str] = Counter()

    def add_violation(self, name: str, *details: object) -> None:
        self._count_with_example(self.violations, name, details)

    def add_expected_failure(self, issue: str, *details: object) -> None:
        """Records a violation that fits `issue`, one of the rows of docs/known-issues.md."""
        self._count_with_example(self.expected_failures, issue, details)

    def add_wait(self, wait: Wait, subject: object) -> None:
        self.waits.append(wait)
        details = wait.name, wait.start_ms, wait.end_ms, wait.wait_ms, subject
        if wait.issue:
            self.add_expected_failure(wait.issue, *details)
        else:
            self.add_violation(*details)

    def _count_with_example(
        self, counts: Counter[str], name: str, details: Iterable[object]
    ) -> None:
        counts[name] += 1
        if counts[name] <= 3:
            self.examples.append(f"{name}: {' '.join(map(str, details))}")

    def update_maximum(self, name: str, value: int) -> None:
        self.maxima[name] = max(self.maxima[name], value)

    def merge_findings(self, other: "Findings") -> None:
        self.violations.update(other.violations)
        self.expected_failures.update(other.expected_failures)
        self.examples += other.examples
        self.waits += other.waits
        self.counts.update(other.counts)
        self.maxima |= other.maxima
