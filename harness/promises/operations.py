"""Checks promise 4, and that a node stops when its disk fails and otherwise only on request."""

import itertools
import math
from collections.abc import Collection

from events import Events, Fault, Findings
from outages import Broker, Outages
from schedule import ALL_NODES, DISK_LOSSES, NETWORK_FAULTS
from topology import FIRST_CONTROLLER_ID

# A stop that begins this long into another region's outage cannot be a race with that outage.
GATE_MARGIN_S = 3
# The faults after which a node can be dead or hung.
PAUSES = {"pause", "snapshot"}
DISABLING_FAULTS = {*PAUSES, "kill", "terminate", "power-loss", "fail-fsync", "fail-write"}
REQUESTED_STOPS = {"kill", "terminate", "gated-stop", "change-address", "decommission"}
STOPPING_FAULTS = {*REQUESTED_STOPS, "fail-fsync", "fail-write", *DISK_LOSSES}
HARMLESS_FAULTS = {"jump-clock", "move", "permit-request"}
# From a passed last check to the exit: the drain's timeout of 3 s, and closing the storage.
SHUTDOWN_TIME_MS = 5000
EXIT_MARGIN_MS = 2000
RESTART_TIME_MS = 15_000
# A node exits once more when a peer tells it that its disk is behind.
ROLLBACK_DETECTION_MS = 90_000


class OperationsChecker:
    def __init__(self, events: Events, outages: Outages, findings: Findings) -> None:
        self._events = events
        self._outages = outages
        self._findings = findings

    def check_all(self) -> None:
        self._check_gated_stops()
        self._count_contested_requests()
        self._check_exits()
        for time_ms, _, misplaced_count, _ in self._events.statuses:
            if misplaced_count:
                self._findings.add_violation("misplaced_partitions", time_ms, misplaced_count)
        for time_ms in self._events.unrecovered_times:
            self._findings.add_violation("not_in_sync_after_faults", time_ms)

    def _is_unreachable(self, broker: Broker, origins: Collection[str], time_ms: int) -> bool:
        has_just_answered = any(
            time_ms // 1000 * 1000 <= answer_ms <= time_ms
            for origin in origins
            for answer_ms in self._events.answer_times[origin, broker[1]]
        )
        return not has_just_answered and all(
            self._outages.get_results(origin, broker, second) == {False}
            for second in range(time_ms // 1000 - GATE_MARGIN_S, time_ms // 1000)
            for origin in origins
        )

    def _is_only_slow(self, broker: Broker, time_ms: int) -> bool:
        """A broker that has just started replicates, but can miss the timeout of a Kafka probe."""
        seconds = range(time_ms // 1000 - GATE_MARGIN_S, time_ms // 1000)
        has_fault = any(
            fault.name not in HARMLESS_FAULTS
            and (fault.node_id == broker[1] or fault.name in NETWORK_FAULTS)
            and fault.start_ms < time_ms
            and fault.end_ms >= seconds.start * 1000
            for fault in self._events.faults
        )
        late_seconds = self._events.late_seconds[broker[1]]
        has_just_started = any(
            self._outages.get_results(broker[0], broker, second) == {False}
            and second not in late_seconds
            for second in range(seconds.start - RESTART_TIME_MS // 1000, seconds.start)
        )
        answers_soon = any(
            True in self._outages.get_results(broker[0], broker, second)
            for second in range(seconds.stop, seconds.stop + GATE_MARGIN_S)
        )
        is_late = late_seconds.issuperset(seconds)
        return is_late and has_just_started and answers_soon and not has_fault

    def _was_dead(self, stop: Fault) -> bool:
        """Restarting a node that is already dead removes nothing, and is granted at once."""
        broker = stop.region, stop.node_id
        return self._is_unreachable(broker, self._outages.regions, stop.start_ms) and any(
            fault.node_id == stop.node_id
            and fault.name in DISABLING_FAULTS
            and fault.start_ms < stop.start_ms < fault.end_ms + RESTART_TIME_MS
            for fault in self._events.faults
        )

    def _has_answered(self, stop: Fault, second: int) -> bool:
        return any(
            True in self._outages.get_results(origin, (stop.region, stop.node_id), second)
            for origin in self._outages.regions
        )

    def _has_resumed(self, stop: Fault) -> bool:
        seconds = range(stop.start_ms // 1000, stop.end_ms // 1000 + 1)
        return any(self._has_answered(stop, second) for second in seconds)

    def _list_unreachable_peers(self, fault: Fault, time_ms: int) -> list[Broker]:
        """Peers share a partition in the last placement; without one, all remote brokers do."""
        placements = self._events.placements
        placement_ms = max((key for key in placements if key < time_ms), default=None)
        return [
            broker
            for broker in self._outages.brokers
            if broker[0] != fault.region
            and self._is_unreachable(broker, set(self._outages.regions) - {broker[0]}, time_ms)
            and not self._is_only_slow(broker, time_ms)
            and (
                placement_ms is None
                or any({fault.node_id, broker[1]} <= ids for ids in placements[placement_ms])
            )
        ]

    def _check_gated_stops(self) -> None:
        stops = []
        for stop in self._events.faults:
            is_broker = (stop.region, stop.node_id) in self._outages.brokers
            if stop.name != "gated-stop" or not is_broker:
                continue
            if not self._was_dead(stop):
                stops.append(stop)
                peers = set(self._list_unreachable_peers(stop, stop.start_ms))
            elif self._has_resumed(stop):
                # The process must pass the gate itself, between its SIGTERM and its exit.
                stops.append(stop._replace(start_ms=stop.end_ms))
                peers = set(self._list_unreachable_peers(stop, stop.end_ms))
                check_ms = max(stop.start_ms, stop.end_ms - SHUTDOWN_TIME_MS)
                peers &= set(self._list_unreachable_peers(stop, check_ms))
                self._findings.counts["gated_stops_of_resumed_brokers"] += 1
            else:
                continue
            if peers:
                self._findings.add_violation("permit_while_other_region_down", stop, peers)
        self._findings.counts["gated_broker_stops"] = len(stops)
        return_times_ms = {stop: self._find_return_time(stop) for stop in stops}
        for first, second in itertools.permutations(stops, 2):
            is_first_down = first.start_ms <= second.start_ms < return_times_ms[first]
            if first.region != second.region and is_first_down:
                self._findings.add_violation("permits_in_two_regions", first, second)

    def _find_return_time(self, stop: Fault) -> float:
        """A permit lasts at least until the broker's next process answers."""
        seconds = range(stop.end_ms // 1000 + 1, self._outages.seconds.stop + 1)
        times_ms = (second * 1000 for second in seconds if self._has_answered(stop, second))
        return next(times_ms, math.inf)

    def _count_contested_requests(self) -> None:
        for fault in self._events.faults:
            if fault.name == "permit-request" and any(
                self._list_unreachable_peers(fault, time_ms)
                for time_ms in range(fault.start_ms, fault.end_ms, 1000)
            ):
                self._findings.counts["permit_requests_with_a_peer_down"] += 1

    def _check_exits(self) -> None:
        for fault in self._events.faults:
            if fault.name == "ignored-io-error":
                self._findings.add_violation("running_after_io_error", fault)
        for node_id, time_ms in self._events.exits:
            is_requested = self._is_restart_of_hung_controller(node_id, time_ms) or any(
                is_exit_cause(fault, node_id, time_ms) for fault in self._events.faults
            )
            if not is_requested:
                self._findings.add_violation("unexpected_exit", node_id, time_ms)

    def _is_restart_of_hung_controller(self, node_id: int, time_ms: int) -> bool:
        """The command kills it, so its supervisor logs no stop."""
        faults = [f for f in self._events.faults if f.start_ms <= time_ms <= f.end_ms]
        return node_id >= FIRST_CONTROLLER_ID and any(
            pause.name in {*PAUSES, "pause-controllers"}
            and pause.node_id == node_id
            and (request.name, request.region) == ("permit-request", pause.region)
            and request.node_id in (node_id, ALL_NODES)
            for pause, request in itertools.permutations(faults, 2)
        )


def is_exit_cause(fault: Fault, node_id: int, time_ms: int) -> bool:
    margin_ms = ROLLBACK_DETECTION_MS if fault.name == "restore" else EXIT_MARGIN_MS
    return (
        fault.node_id == node_id
        and fault.name in STOPPING_FAULTS
        and fault.start_ms - EXIT_MARGIN_MS <= time_ms <= fault.end_ms + margin_ms
    )
