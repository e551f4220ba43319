"""Checks the histories of transactional_clients.py, in files named *.transactions.

init JOB INSTANCE START_MS END_MS              init_transactions has returned
begin TRANSACTION INSTANCE FIRST_INPUT END_INPUT
commit TRANSACTION START_MS                    the outcome is unknown without the next event
committed TRANSACTION
read READER PARTITION OFFSET TRANSACTION INPUT
end READER PARTITION STABLE_OFFSET END_OFFSET  after the transaction timeout plus 15 s
offset JOB OFFSET                              the final committed offset
error ERROR                                    an instance has stopped
fatal TIME_MS ERROR                            a job or a reader has stopped
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from events import Findings

SUFFIX = "transactions"
TOPIC = "copy"
PARTITION_COUNT = 6


class Instance(NamedTuple):
    job: str
    init_start_ms: int
    init_end_ms: int


class Transaction(NamedTuple):
    instance: Instance
    inputs: range


class Record(NamedTuple):
    offset: int
    transaction_id: str
    input_number: int


class TransactionChecker:
    def __init__(self, lines: Iterable[str], findings: Findings) -> None:
        self._findings = findings
        self._rows: defaultdict[str, list[list[str]]] = defaultdict(list)
        for line in lines:
            name, *fields = line.split()
            self._rows[name].append(fields)
        self._instances = {
            instance: Instance(job, int(start), int(end))
            for job, instance, start, end in self._rows["init"]
        }
        self._transactions = {
            name: Transaction(self._instances[instance], range(int(first), int(end)))
            for name, instance, first, end in self._rows["begin"]
        }
        self._records: defaultdict[tuple[str, str], list[Record]] = defaultdict(list)
        for reader, partition, offset, name, number in self._rows["read"]:
            self._records[reader, partition].append(Record(int(offset), name, int(number)))

    def check_all(self) -> None:
        for fields in self._rows["fatal"]:
            self._findings.add_violation("transactional_client_stopped", *fields)
        if not all(self._rows[name] for name in ("committed", "end", "offset")):
            self._findings.add_violation("empty_history", "expected commits and a final read")
        self._check_deliveries()
        self._check_final_state(self._check_readers())
        self._findings.counts.update(
            transactions=len(self._transactions),
            transactions_committed=len(self._rows["committed"]),
            transactional_instances=len(self._instances),
        )

    def _check_deliveries(self) -> None:
        commit_times_ms = {name: int(start) for name, start in self._rows["commit"]}
        names = {record.transaction_id for log in self._records.values() for record in log}
        for name in names:
            if name not in commit_times_ms:
                self._findings.add_violation("aborted_read", name)
                continue
            instance = self._transactions[name].instance
            if any(
                other.job == instance.job
                and instance.init_end_ms < other.init_start_ms
                and other.init_end_ms < commit_times_ms[name]
                for other in self._instances.values()
            ):
                self._findings.add_violation("fenced_producer_committed", name)

    def _check_readers(self) -> list[Record]:
        """Returns the final log. A reader that has not run to the end must have a prefix of it."""
        logs: dict[str, list[Record]] = {}
        for reader, partition, stable_offset, end_offset in self._rows["end"]:
            if stable_offset != end_offset:
                self._findings.add_violation(
                    "hanging_transaction", reader, partition, stable_offset
                )
            records = self._records[reader, partition]
            if logs.setdefault(partition, records) != records:
                self._findings.add_violation("regions_disagree", reader, partition)
        for (reader, partition), records in self._records.items():
            if logs.get(partition, [])[: len(records)] != records:
                self._findings.add_violation("regions_disagree", reader, partition)
        return [record for log in logs.values() for record in log]

    def _check_final_state(self, records: list[Record]) -> None:
        stored_inputs: defaultdict[str, set[int]] = defaultdict(set)
        output_counts: defaultdict[str, Counter[int]] = defaultdict(Counter)
        for _, name, number in records:
            stored_inputs[name].add(number)
            output_counts[self._transactions[name].instance.job][number] += 1
        for (name,) in self._rows["committed"]:
            if stored_inputs.get(name) != set(self._transactions[name].inputs):
                self._findings.add_violation("committed_record_lost", name)
        offsets = {job: int(offset) for job, offset in self._rows["offset"]}
        for name, numbers in stored_inputs.items():
            instance, inputs = self._transactions[name]
            if numbers != set(inputs) or inputs.stop > offsets.get(instance.job, 0):
                self._findings.add_violation("torn_transaction", name)
        for job, offset in self._rows["offset"]:
            for number in range(int(offset)):
                if output_counts[job][number] != 1:
                    self._findings.add_violation("input_not_processed_once", job, number)


def check_transactions(directory: Path, findings: Findings) -> None:
    """Does nothing for a run without transactional clients."""
    paths = sorted(directory.rglob(f"*.{SUFFIX}"))
    if paths:
        lines = (line for path in paths for line in path.read_text().splitlines())
        TransactionChecker(lines, findings).check_all()
