"""Judges the duplicates and reorderings of producers without idempotence; see docs/clients.md."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from events import Events, Fault, Findings, Send, list_seconds
from operations import DISABLING_FAULTS, PAUSES, REQUESTED_STOPS
from outages import STATUS_AGE_MS, Broker, Exemption, Outages
from schedule import DISK_FAULTS, DISK_LOSSES

# Bounds the difference between the client machines' clocks.
CLOCK_MARGIN_MS = 100
REQUEST_TIMEOUT_MS = 30_000
# A broker that answers again takes its partitions back within this time.
HANDOVER_S = 15
# Producers without idempotence wait for a broker that is silent for this long.
MAX_PINNED_PAUSE_MS = 9000
# A broker counts as degraded for this long after a pause.
VERDICT_DURATION_MS = 5000
PLANNED_STOPS = REQUESTED_STOPS - {"kill"}
GATEWAY_FAILURES = {*DISABLING_FAULTS, *DISK_LOSSES, *DISK_FAULTS} - {"terminate", "replace-disk"}


class Anomaly(NamedTuple):
    """`name` is "duplicate" or "reordered"."""

    name: str
    ack: Send


def may_have_timed_out(send: Send) -> bool:
    return send.end_ms - send.scheduled_ms >= REQUEST_TIMEOUT_MS


def find_status_seconds(times_ms: list[int]) -> set[int]:
    """Finds the seconds that the statuses of `times_ms`, which are polled each second, describe."""
    return set().union(
        *(list_seconds(time_ms - STATUS_AGE_MS, time_ms + 1000) for time_ms in times_ms)
    )


def is_short_pause(fault: Fault) -> bool:
    return fault.name in PAUSES and fault.end_ms - fault.start_ms <= MAX_PINNED_PAUSE_MS


def find_fault_seconds(faults: Iterable[Fault], extension_ms: int = 0) -> set[int]:
    return set().union(
        *(list_seconds(fault.start_ms, fault.end_ms + extension_ms) for fault in faults)
    )


class RetryChecker:
    """The history does not name a send's gateway, so any broker of its region counts as that."""

    def __init__(self, events: Events, outages: Outages, findings: Findings) -> None:
        self._events = events
        self._outages = outages
        self._findings = findings

    def check_anomalies(self, anomalies: Iterable[Anomaly], timed_out: Iterable[Send]) -> None:
        # A timeout closes the connection, so the producer also repeats its younger requests.
        timeout_seconds: dict[int, set[int]] = defaultdict(set)
        for send in timed_out:
            seconds = list_seconds(send.scheduled_ms + REQUEST_TIMEOUT_MS, send.end_ms)
            timeout_seconds[send.record_id >> 32].update(seconds)
        regions = self._outages.regions
        failures = {region: Exemption(self._find_failure_seconds(region)) for region in regions}
        changes = {region: Exemption(self._find_change_seconds(region)) for region in regions}
        for name, ack in anomalies:
            interval_ms = ack.scheduled_ms - CLOCK_MARGIN_MS, ack.end_ms + CLOCK_MARGIN_MS
            needs_same_gateway = (name, ack.source) == ("reordered", "librdkafka")
            if failures[ack.region].list_seconds(*interval_ms):
                self._findings.counts[f"{name}_at_gateway_failure"] += 1
            elif not timeout_seconds[ack.record_id >> 32].isdisjoint(list_seconds(*interval_ms)):
                self._findings.counts[f"{name}_at_request_timeout"] += 1
            elif name == "reordered" and self._has_moved(ack):
                self._findings.counts["reordered_in_another_region"] += 1
            elif needs_same_gateway and changes[ack.region].list_seconds(*interval_ms):
                self._findings.add_expected_failure("librdkafka-reordered-at-restart", ack)
            else:
                self._findings.add_violation(f"{name}_without_gateway_failure", ack)

    def _has_moved(self, ack: Send) -> bool:
        """Returns whether the producer has just moved, or its gateway in another region failed."""
        remote_seconds = self._outages.find_remote_seconds(ack.region, str(ack.record_id >> 32))
        start_s = ack.scheduled_ms // 1000
        send_seconds = set(list_seconds(ack.scheduled_ms, ack.end_ms))
        recent_seconds = send_seconds.union(range(start_s - HANDOVER_S, start_s))
        return any(
            0 < len(seconds & recent_seconds) < len(recent_seconds)
            or seconds & send_seconds & self._find_failure_seconds(region)
            for region, seconds in remote_seconds.items()
        )

    def _find_failure_seconds(self, region: str) -> set[int]:
        """Finds when a broker was dead, silent or degraded, except by a drain or short pause."""
        seconds: set[int] = set()
        for broker in self._outages.list_brokers(region):
            faults = [
                fault
                for fault in self._events.faults
                if fault.name in GATEWAY_FAILURES and (fault.region, fault.node_id) == broker
            ]
            short_pauses = list(filter(is_short_pause, faults))
            failed = find_fault_seconds(itertools.filterfalse(is_short_pause, faults))
            paused = find_fault_seconds(short_pauses)
            planned = self._outages.find_fault_seconds(broker, PLANNED_STOPS)
            seconds |= failed
            for downtime in self._list_downtimes(broker):
                # The first failed probe can follow the stop.
                span = {min(downtime) - 1, *downtime}
                is_pinned = span & paused and len(downtime) <= MAX_PINNED_PAUSE_MS // 1000 + 1
                if downtime & failed or not (is_pinned or span & planned):
                    seconds |= downtime
            verdicts = find_fault_seconds(short_pauses, VERDICT_DURATION_MS + STATUS_AGE_MS)
            degraded_times = self._events.degraded_times[broker[1]]
            seconds |= find_status_seconds(
                [time_ms for time_ms in degraded_times if time_ms // 1000 not in verdicts]
            )
        return seconds

    def _find_change_seconds(self, region: str) -> set[int]:
        """Finds when a drain, a handover, a return or a move can have changed a gateway."""
        causes = self._find_failure_seconds(region)
        causes.update(time_ms // 1000 for time_ms, *_, moves in self._events.statuses if moves)
        for broker in self._outages.list_brokers(region):
            causes.update(*self._list_downtimes(broker))
            causes |= find_status_seconds(self._events.degraded_times[broker[1]])
            causes |= find_status_seconds(self._events.draining_times[broker[1]])
        return {second + elapsed_s for second in causes for elapsed_s in range(HANDOVER_S + 1)}

    def _list_downtimes(self, broker: Broker) -> Iterator[set[int]]:
        """Lists the runs of seconds in which a probe from the broker's own region failed."""

        def has_failed(second: int) -> bool:
            return False in self._outages.get_results(broker[0], broker, second)

        runs = itertools.groupby(self._outages.seconds, has_failed)
        return (set(seconds) for is_down, seconds in runs if is_down)
