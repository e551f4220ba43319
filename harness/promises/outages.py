"""Derives from the probes and the recorded faults, in whole seconds, when promise 3 applies."""

import bisect
import itertools
from collections.abc import Collection, Iterable, Sequence

from events import Events, Interval, Probe, list_seconds
from schedule import DISK_LOSSES
from topology import FIRST_CONTROLLER_ID

# Status is built from periodic reports.
STATUS_AGE_MS = 10_000
# From the end of its own region's outage until a client that has left it dials another's broker.
MOVE_DELAY_S = 3
SILENCING_FAULTS = {"pause", "snapshot", "power-loss", "stall-disk", "fill-disk"}

Broker = tuple[str, int]


def measure_remainder_ms(start_ms: int, end_ms: int, deductions: Sequence[Interval]) -> int:
    """Returns the interval's length outside `deductions`, which are sorted and can overlap."""
    remainder_ms = end_ms - start_ms
    for deduction in deductions:
        remainder_ms -= max(0, min(end_ms, deduction.end_ms) - max(start_ms, deduction.start_ms))
        start_ms = max(start_ms, deduction.end_ms)
    return remainder_ms


class Exemption:
    """The seconds for which a promise says nothing."""

    def __init__(self, seconds: Iterable[int]) -> None:
        self._seconds = sorted(seconds)

    def list_seconds(self, start_ms: int, end_ms: int) -> list[int]:
        first = bisect.bisect_left(self._seconds, start_ms // 1000)
        return self._seconds[first : bisect.bisect(self._seconds, end_ms // 1000, first)]

    def measure_wait_ms(
        self, start_ms: int, end_ms: int, deductions: Sequence[Interval] = ()
    ) -> int:
        """Returns the length of the longest part of the interval without an exempt second."""
        longest_ms = 0
        for second in self.list_seconds(start_ms, end_ms):
            longest_ms = max(longest_ms, measure_remainder_ms(start_ms, second * 1000, deductions))
            start_ms = (second + 1) * 1000
        return max(longest_ms, measure_remainder_ms(start_ms, end_ms, deductions))


class Outages:
    def __init__(self, events: Events) -> None:
        self._events = events
        self.brokers = {(probe.to_region, probe.broker_id) for probe in events.probes}
        self.regions = sorted({region for region, _ in self.brokers})
        seconds = {probe.second for probe in events.probes}
        self.seconds = range(min(seconds, default=0), max(seconds, default=0))
        self._impaired_by_broker = {
            broker: self._find_impaired_seconds(broker) for broker in self.brokers
        }
        self.impaired: dict[str, set[int]] = {region: set() for region in self.regions}
        for (region, _), impaired in self._impaired_by_broker.items():
            self.impaired[region] |= impaired
        self.isolated = {region: self._find_isolated_seconds(region) for region in self.regions}
        self._slow = {
            broker: self.find_fault_seconds(broker, {"slow-disk"}) for broker in self.brokers
        }
        self.no_majority = {second for second in self.seconds if not self._has_majority(second)}

    def get_results(self, origin: str, broker: Broker, second: int) -> set[bool]:
        return self._events.probes.get(Probe(origin, *broker, second), set())

    def list_brokers(self, region: str) -> list[Broker]:
        return [broker for broker in self.brokers if broker[0] == region]

    def find_silent_seconds(self, region: str, timeout_s: int) -> set[int]:
        """Finds when a client can be waiting for a broker that sends nothing.

        A request in flight to a broker that loses power gets no reset, and must time out.
        """
        silences = (
            self.find_fault_seconds(broker, SILENCING_FAULTS)
            for broker in self.list_brokers(region)
        )
        return {
            fault.start_ms // 1000 + elapsed_s
            for fault in self._events.faults
            if fault.name == "power-loss" and (region, fault.node_id) in self.brokers
            for elapsed_s in range(timeout_s)
        }.union(*silences)

    def find_silent_bootstraps(self) -> dict[str, list[Interval]]:
        """Finds each client's attempts at a broker of another region that its probes missed too."""
        intervals: dict[str, list[Interval]] = {}
        for region, client, address, interval in self._events.bootstrap_attempts:
            broker = self._events.brokers_by_address.get(address)
            second = interval.start_ms // 1000
            if (
                broker
                and broker[0] != region
                and any(
                    False in self.get_results(region, broker, second + offset) for offset in (0, 1)
                )
            ):
                intervals.setdefault(client, []).append(interval)
        return intervals

    def find_remote_seconds(self, region: str, client: str) -> dict[str, set[int]]:
        """Finds when a client used each other region, if it left because its own was unusable."""
        seconds: dict[str, set[int]] = {}
        connects = [
            (time_ms // 1000, broker[0])
            for time_ms, address in sorted(self._events.connects.get((region, client), []))
            if (broker := self._events.brokers_by_address.get(address))
        ]
        unusable = self.find_exempt_seconds(region) if connects else set()
        has_left = False
        for (start, target), (end, _) in itertools.pairwise([*connects, (self.seconds.stop, "")]):
            was_unusable = not unusable.isdisjoint(range(start - MOVE_DELAY_S, start + 1))
            has_left = target != region and (has_left or was_unusable)
            if has_left:
                seconds.setdefault(target, set()).update(range(start, end + 1))
        return seconds

    def find_exempt_seconds(self, region: str) -> set[int]:
        """The clients of an impaired or slow broker must be served by another, if there is one."""
        unusable = (
            self._impaired_by_broker[broker] | self._slow[broker]
            for broker in self.list_brokers(region)
        )
        return set.intersection(*unusable) | self.no_majority

    def find_fault_seconds(self, broker: Broker, names: Collection[str]) -> set[int]:
        return {
            second
            for fault in self._events.faults
            if fault.name in names and (fault.region, fault.node_id) == broker
            for second in list_seconds(fault.start_ms, fault.end_ms)
        }

    def _is_reachable(self, origin: str, broker: Broker, second: int) -> bool:
        """Ignores failures that one lost packet can cause, because each would split a wait."""
        before, during, after = (
            True in self.get_results(origin, broker, second + offset) for offset in (-1, 0, 1)
        )
        return during or (before and after)

    def _is_healthy(self, broker: Broker, second: int) -> bool:
        origins = {origin for origin in self.regions if self._is_reachable(origin, broker, second)}
        return broker[0] in origins and len(origins) > 1

    def _find_impaired_seconds(self, broker: Broker) -> set[int]:
        """Finds when the broker is down, cut off, stalled, full or rebuilding."""
        seconds = {second for second in self.seconds if not self._is_healthy(broker, second)}
        for fault in self._events.faults:
            is_broker = (fault.region, fault.node_id) == broker
            # A controller shares its file system with a broker.
            is_full = fault.name == "fill-disk" and fault.region == broker[0]
            if is_broker and fault.name in DISK_LOSSES:
                end_ms = self._find_in_sync_time(fault.end_ms + STATUS_AGE_MS)
            elif is_full or (is_broker and fault.name == "stall-disk"):
                end_ms = fault.end_ms
            else:
                continue
            seconds.update(list_seconds(fault.start_ms, end_ms))
        return seconds

    def _find_in_sync_time(self, after_ms: int) -> int:
        statuses = self._events.statuses
        times = (status[0] for status in statuses if status[0] > after_ms and status[1] == 0)
        return min(times, default=self.seconds.stop * 1000)

    def _find_isolated_seconds(self, region: str) -> set[int]:
        return {second for second in self.seconds if self._is_isolated(region, second)}

    def _is_isolated(self, region: str, second: int) -> bool:
        """A starting broker replicates before it serves clients, and a controller can relay."""
        peer_ids = self._events.reachable_peer_ids
        own_controller_id = FIRST_CONTROLLER_ID + self.regions.index(region)
        has_relay = any(
            node_id >= FIRST_CONTROLLER_ID and node_id != own_controller_id
            for node_id in peer_ids[region, second]
        )
        origins = self.regions if has_relay else [region]
        if any(self._events.added_broker_regions[origin, second] - {region} for origin in origins):
            return False
        return all(
            self.get_results(origin, broker, second) == {False}
            and broker[1] not in peer_ids[origin, second]
            for origin in origins
            for broker in self.brokers
            if broker[0] != region
        )

    def _has_majority(self, second: int) -> bool:
        """With one region impaired, the link between the other two must not be cut as well."""
        healthy = [
            region
            for region in self.regions
            if second not in self.impaired[region]
            and not any(second in self._slow[broker] for broker in self.list_brokers(region))
        ]
        if len(healthy) != 2:
            return len(healthy) > 2
        return any(
            self.get_results(origin, broker, second) != {False}
            for origin, region in itertools.permutations(healthy)
            for broker in self.list_brokers(region)
        )
