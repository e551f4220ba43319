"""Checks the promises that hold under any faults: durability, order and current answers."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable

from events import Events, Findings, Log, OffsetEvent, Send
from history import GROUPS, RETENTION_MS
from retries import CLOCK_MARGIN_MS, Anomaly

REGION_COUNT = 3
# The errors that docs/clients.md describes as "Nothing was written".
DEFINITE_ERRORS = {"NotEnoughReplicasException", "NotLeaderOrFollowerException"}


class LowerBound:
    """The highest offset among the events that had ended before a given time."""

    def __init__(self, events: list[OffsetEvent]) -> None:
        ordered = sorted(events)
        self._times = [event.time_ms for event in ordered]
        self._offsets = [-1, *itertools.accumulate((event.offset for event in ordered), max)]

    def get_offset(self, time_ms: int) -> int:
        return self._offsets[bisect.bisect(self._times, time_ms - CLOCK_MARGIN_MS)]


class SafetyChecker:
    def __init__(self, events: Events, findings: Findings) -> None:
        self._events = events
        self._findings = findings
        self.acks: dict[str, list[Send]] = defaultdict(list)
        for ack in events.acks:
            self.acks[ack.partition].append(ack if ack.offset >= 0 else self._locate_ack(ack))
        # By partition and offset: the id in the first acknowledgement, delivery or log seen.
        self._ids: dict[str, dict[int, int]] = defaultdict(dict)
        self.retry_anomalies: list[Anomaly] = []

    def check_all(self) -> None:
        for partition, acks in self.acks.items():
            self._check_acks(partition, acks)
            logs = self._events.logs[partition]
            if len(logs) != REGION_COUNT or len({log.end_offset for log in logs.values()}) != 1:
                ends = {region: log.end_offset for region, log in logs.items()}
                self._findings.add_violation("final_logs_incomplete", partition, ends)
            for region, log in logs.items():
                self._check_log(partition, region, log)
        self._check_deliveries()
        self._check_committed_offsets()
        self._check_producer_order()

    def list_stored_ids(self) -> list[int]:
        """Lists a record's id once for each offset at which it was seen."""
        return [record_id for ids in self._ids.values() for record_id in ids.values()]

    def _locate_ack(self, ack: Send) -> Send:
        """An idempotent producer gets no offset if only its later batches show one to be stored."""
        self._findings.counts["acks_without_offset"] += 1
        if not self._may_lack_offset(ack):
            self._findings.add_violation("ack_without_offset", ack)
        for reader, deliveries in self._events.deliveries.items():
            if reader.partition == ack.partition:
                for delivery in deliveries:
                    if delivery.record_id == ack.record_id:
                        return ack._replace(offset=delivery.offset)
        return ack

    def _may_lack_offset(self, ack: Send) -> bool:
        """The Java client needs DUPLICATE_SEQUENCE_NUMBER, and so five later batches, for that."""
        later_count = sum(
            other.partition == ack.partition
            and other.record_id >> 32 == ack.record_id >> 32
            and other.record_id > ack.record_id
            and other.end_ms <= ack.end_ms
            for other in self._events.acks
        )
        is_idempotent = self._events.get_mode(ack.record_id) == "idempotent"
        return is_idempotent and (ack.source == "librdkafka" or later_count >= 5)

    def _add_record(self, partition: str, offset: int, record_id: int, source: object) -> None:
        if self._events.get_mode(record_id) == "unknown":
            self._findings.add_violation("corrupt_record", partition, offset, source)
        elif self._ids[partition].setdefault(offset, record_id) != record_id:
            self._findings.add_violation("offset_has_two_records", partition, offset, source)

    def _check_acks(self, partition: str, acks: list[Send]) -> None:
        bound = LowerBound([OffsetEvent(ack.end_ms, ack.offset) for ack in acks])
        for ack in acks:
            if ack.offset < 0:
                self._findings.add_violation("acknowledged_record_never_delivered", ack)
                continue
            self._add_record(partition, ack.offset, ack.record_id, ack)
            if ack.offset <= bound.get_offset(ack.scheduled_ms):
                self._findings.add_violation("ordered_before_earlier_ack", ack)
        for answer in self._events.latest[partition]:
            if answer.offset <= bound.get_offset(answer.time_ms):
                self._findings.add_violation("stale_latest_offset", partition, answer)
        self._findings.counts["acknowledged"] += len(acks)
        self._findings.counts["latest_offset_answers"] += len(self._events.latest[partition])

    def _check_log(self, partition: str, region: str, log: Log) -> None:
        for offset, record_id in log.records:
            self._add_record(partition, offset, record_id, f"log of {region}")
        offsets = [offset for offset, _ in log.records]
        required = self.acks[partition]
        if partition.startswith("compact"):
            required = list({ack.key: ack for ack in sorted(required, key=get_offset)}.values())
            # The key of an unacknowledged record is unknown, so it may supersede any earlier one.
            acknowledged = {ack.offset for ack in self.acks[partition]}
            unknown = [offset for offset in offsets if offset not in acknowledged]
            required = self._remove_superseded(required, unknown, set(offsets))
            is_ordered = offsets == sorted(set(offsets))
            self._findings.update_maximum("compacted_in_a_partition", log.end_offset - len(offsets))
        else:
            retained = offsets[bisect.bisect_left(offsets, log.start_offset) :]
            is_ordered = retained == list(range(log.start_offset, log.end_offset))
        if partition.startswith("expire"):
            required = [ack for ack in required if ack.scheduled_ms > log.time_ms - RETENTION_MS]
            self._findings.update_maximum("expired_in_a_partition", log.start_offset)
        if not is_ordered:
            self._findings.add_violation("log_offsets_skip_or_repeat", partition, region)
        stored = set(offsets)
        for ack in required:
            if ack.offset >= 0 and ack.offset not in stored:
                self._findings.add_violation("acknowledged_record_lost", f"log of {region}", ack)
        if any(answer.offset > log.end_offset for answer in self._events.latest[partition]):
            self._findings.add_violation("latest_offset_past_log_end", partition, region)

    @staticmethod
    def _remove_superseded(acks: list[Send], unknown: list[int], stored: set[int]) -> list[Send]:
        """Lets each offset in `unknown` account for one earlier record that is not in `stored`."""
        missing = sorted((ack for ack in acks if ack.offset not in stored), key=get_offset)
        unexplained = []
        for ack in reversed(missing):
            if unknown and unknown[-1] > ack.offset:
                unknown.pop()
            else:
                unexplained.append(ack)
        return unexplained

    def _check_deliveries(self) -> None:
        received: dict[tuple[str, str], set[int]] = defaultdict(set)
        for reader, deliveries in self._events.deliveries.items():
            commits = LowerBound(self._events.commits[reader.group, reader.partition])
            is_dense = reader.partition.startswith("keep")
            end_offset = min(
                (log.end_offset for log in self._events.logs[reader.partition].values()), default=0
            )
            least_offset, is_first = 0, True
            for offset, record_id, time_ms in deliveries:
                if record_id is None:
                    is_first = offset < 0
                    least_offset = commits.get_offset(time_ms) if is_first else offset
                    continue
                self._add_record(reader.partition, offset, record_id, reader)
                if offset < least_offset or (is_dense and not is_first and offset > least_offset):
                    details = (reader, f"offset={offset} expected={least_offset} at {time_ms}")
                    self._findings.add_violation("consumer_skipped_or_rewound", *details)
                if offset >= end_offset:
                    self._findings.add_violation("delivered_past_log_end", reader, offset)
                least_offset, is_first = offset + 1, False
            received[reader.group, reader.partition].update(
                entry.offset for entry in deliveries if entry.record_id is not None
            )
            self._findings.counts["deliveries"] += len(deliveries)
        for group, (partition, acks) in itertools.product(GROUPS, self.acks.items()):
            if partition.startswith("keep"):
                for ack in acks:
                    if ack.offset >= 0 and ack.offset not in received[group, partition]:
                        self._findings.add_violation("not_delivered_to_group", group, ack)

    def _check_committed_offsets(self) -> None:
        for key, answers in self._events.committed.items():
            commits = LowerBound(self._events.commits[key])
            for answer in answers:
                if answer.offset < commits.get_offset(answer.time_ms):
                    self._findings.add_violation("committed_offset_went_back", key, answer)
            self._findings.counts["committed_offset_answers"] += len(answers)

    def _check_producer_order(self) -> None:
        for partition, ids in self._ids.items():
            acks = {ack.record_id: ack for ack in self.acks.get(partition, [])}
            seen_ids: set[int] = set()
            last_ids: dict[int, int] = {}
            for _, record_id in sorted(ids.items()):
                ack = acks.get(record_id)
                if ack and record_id in seen_ids:
                    self._add_retry_anomaly("duplicate", ack)
                elif ack:
                    seen_ids.add(record_id)
                    if record_id < last_ids.get(record_id >> 32, 0):
                        self._add_reordering(ack)
                    last_ids[record_id >> 32] = record_id

    def _add_reordering(self, ack: Send) -> None:
        mode = self._events.get_mode(ack.record_id)
        if mode == "idempotent":
            self._findings.add_violation("reordered", ack)
        else:
            self._findings.counts[f"reordered_{mode}_{ack.source}"] += 1
            self._add_retry_anomaly("reordered", ack)

    def _add_retry_anomaly(self, name: str, ack: Send) -> None:
        if self._events.get_mode(ack.record_id) == "retrying":
            self.retry_anomalies.append(Anomaly(name, ack))


def get_offset(ack: Send) -> int:
    return ack.offset


def check_sends(
    events: Events, acknowledged_ids: Iterable[int], stored_ids: Iterable[int], findings: Findings
) -> None:
    """Checks over all partitions that each send has one result, and as many copies as it allows."""
    copy_counts = Counter(stored_ids)
    for record_id, copy_count in copy_counts.items():
        if copy_count > 1 and events.get_mode(record_id) == "retrying":
            findings.counts["duplicates_from_client_retries"] += copy_count - 1
        elif copy_count > 1:
            findings.add_violation("duplicate", events.get_mode(record_id), record_id)
    result_counts = Counter(record_id >> 32 for record_id in acknowledged_ids)
    for failure in events.failures:
        result_counts[failure.record_id >> 32] += 1
        if events.get_mode(failure.record_id) == "no-retry" and failure.error in DEFINITE_ERRORS:
            findings.counts["refused_sends"] += 1
            if failure.record_id in copy_counts:
                findings.add_violation("refused_record_stored", failure)
    for producer_id in events.modes:
        counts = events.send_counts.get(producer_id), result_counts[producer_id]
        if counts[0] != counts[1]:
            findings.add_violation("send_without_result", producer_id, *counts)
    for error in events.fatal_errors:
        findings.add_violation("fatal_client_error", error)
    for _ in range(events.errors["forbidden:accepted"]):
        findings.add_violation("forbidden_send_accepted")
