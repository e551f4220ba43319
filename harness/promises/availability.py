"""Checks promise 3: two regions write and read within 15 s, and an isolated one refuses writes."""

import itertools
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from events import Events, Findings, Interval, Send, Wait
from outages import Exemption, Outages

MAX_WAIT_MS = 15_000
REQUEST_TIMEOUTS_S = {"java": 30, "librdkafka": 60}
SESSION_TIMEOUT_S = 45
# The shortest time after which a retrying client gives a send up: Java's max.block.ms.
MIN_SEND_TIMEOUT_MS = 60_000
SILENT_BROKER_ISSUE = "k15-silent-broker-stalls-client"
STARVATION_ISSUE = "k18-latency-starves-partitions"
BOOTSTRAP_ISSUE = "rebootstrap-at-silent-region"
# Shorter waits are not examined, which saves most of the checking time.
MIN_REPORTED_WAIT_MS = 200


class WaitRule(NamedTuple):
    """A wait that meets its bound only without an issue's seconds is an expected failure."""

    exemption: Exemption
    exemptions_by_issue: dict[str, Exemption]


class Client(NamedTuple):
    """By the client's own record, `issue` kept it from sending requests during `stalls`."""

    description: str
    rule: WaitRule
    issue: str = ""
    stalls: Sequence[Interval] = ()

    def find_issue(self, start_ms: int, end_ms: int) -> str:
        """Returns the known issue without which the wait meets its bound, or an empty string."""
        for issue, exemption in self.rule.exemptions_by_issue.items():
            if exemption.measure_wait_ms(start_ms, end_ms) <= MAX_WAIT_MS:
                return issue
        *_, widest_exemption = self.rule.exemptions_by_issue.values()
        # Unlike an exempt second, a stall is only deducted, and does not restart the bound.
        stalls = (
            stall for stall in self.stalls if stall.start_ms < end_ms and stall.end_ms > start_ms
        )
        wait_ms = widest_exemption.measure_wait_ms(start_ms, end_ms, sorted(stalls))
        return self.issue if wait_ms <= MAX_WAIT_MS else ""


def create_wait_rule(exempt_seconds: set[int], seconds_by_issue: dict[str, set[int]]) -> WaitRule:
    """Each issue's exemption includes those of the earlier issues."""
    seconds, exemptions = set(exempt_seconds), {}
    for issue, issue_seconds in seconds_by_issue.items():
        seconds |= issue_seconds
        exemptions[issue] = Exemption(seconds)
    return WaitRule(Exemption(exempt_seconds), exemptions)


class AvailabilityChecker:
    def __init__(self, events: Events, outages: Outages, findings: Findings) -> None:
        self._events = events
        self._outages = outages
        self._findings = findings
        self._silent_bootstraps = outages.find_silent_bootstraps()
        # By region, client library, and whether the client is an idempotent producer.
        self._rules: dict[tuple[str, str, bool], WaitRule] = {}
        for region in outages.regions:
            seconds = outages.find_exempt_seconds(region)
            for source, timeout_s in REQUEST_TIMEOUTS_S.items():
                issues = {SILENT_BROKER_ISSUE: outages.find_silent_seconds(region, timeout_s)}
                self._rules[region, source, False] = create_wait_rule(seconds, issues)
                if source == "librdkafka":
                    # The remaining brokers lead more partitions, with five requests each.
                    issues[STARVATION_ISSUE] = outages.impaired[region]
                self._rules[region, source, True] = create_wait_rule(seconds, issues)
        self._rules_by_java_client = {
            client: self._create_java_rule(region, client) for region, client in events.connects
        }

    def _create_java_rule(self, region: str, client: str) -> WaitRule:
        """A client that has moved to another region shares that one's outages."""
        exempt = self._outages.find_exempt_seconds(region)
        for other, seconds in self._outages.find_remote_seconds(region, client).items():
            exempt |= seconds & self._outages.find_exempt_seconds(other)
        silent = self._outages.find_silent_seconds(region, REQUEST_TIMEOUTS_S["java"])
        return create_wait_rule(exempt, {SILENT_BROKER_ISSUE: silent})

    def check_partitions(self, acks: dict[str, list[Send]]) -> None:
        for ack in itertools.chain.from_iterable(acks.values()):
            self._check_send_wait(ack)
            isolated = self._outages.isolated[ack.region]
            if isolated.issuperset(range(ack.scheduled_ms // 1000 - 1, ack.end_ms // 1000 + 2)):
                self._findings.add_violation("ack_while_isolated", ack)
        # By partition, group and offset: the time of the first delivery.
        first_times: dict[str, dict[str, dict[int, int]]] = defaultdict(lambda: defaultdict(dict))
        for reader, deliveries in self._events.deliveries.items():
            if reader.partition.startswith("keep") and reader.group != "replay":
                times = first_times[reader.partition][reader.group]
                for offset, record_id, time_ms in deliveries:
                    if record_id is not None and time_ms <= times.get(offset, time_ms):
                        times[offset] = time_ms
        eviction = create_wait_rule(
            set(self._outages.seconds) - self.find_eviction_seconds(),
            {SILENT_BROKER_ISSUE: self._find_stalled_member_seconds()},
        )
        for partition in (name for name in acks if name.startswith("keep")):
            ordered = sorted(acks[partition], key=lambda ack: ack.offset)
            for region in self._outages.regions:
                self._check_tail(region, ordered, first_times[partition].pop(f"tail-{region}", {}))
            for group, times in first_times[partition].items():
                client = Client(f"group {group}", eviction)
                for ack in ordered:
                    time_ms = times.get(ack.offset, ack.end_ms)
                    self._check_wait("group_delay", client, ack.end_ms, time_ms, (group, ack))

    def check_failed_sends(self) -> None:
        for send in self._events.failures:
            self._check_send_wait(send)
            mode = self._events.get_mode(send.record_id)
            self._findings.counts[f"failed:{mode}:{send.error}"] += 1
            exemption = self._get_send_rule(send).exemption
            has_timed_out = send.end_ms - send.scheduled_ms >= MIN_SEND_TIMEOUT_MS
            is_excused = has_timed_out and exemption.list_seconds(send.scheduled_ms, send.end_ms)
            if mode != "no-retry" and not is_excused:
                self._findings.add_violation("failed_send_in_surviving_region", send)

    def find_eviction_seconds(self) -> set[int]:
        """Returns the seconds in which groups must do without the members of a silent region."""
        return set().union(*self._outages.isolated.values()) - self._outages.no_majority

    def _find_stalled_member_seconds(self) -> set[int]:
        """A member that waits for a silent broker can stall its group until its session timeout."""
        return {
            second
            for fault in self._events.faults
            if fault.name == "power-loss" and (fault.region, fault.node_id) in self._outages.brokers
            for second in range(fault.start_ms // 1000, fault.end_ms // 1000 + SESSION_TIMEOUT_S)
        }

    def _get_send_rule(self, send: Send) -> WaitRule:
        is_idempotent = self._events.get_mode(send.record_id) == "idempotent"
        rule = self._rules[send.region, send.source, is_idempotent]
        return self._rules_by_java_client.get(str(send.record_id >> 32), rule)

    def _check_send_wait(self, send: Send) -> None:
        producer_id = send.record_id >> 32
        if send.source == "java":
            issue, stalls = BOOTSTRAP_ISSUE, self._silent_bootstraps.get(str(producer_id), [])
        else:
            issue = STARVATION_ISSUE
            stalls = self._events.starved_intervals[producer_id, send.partition]
        mode = self._events.get_mode(send.record_id)
        description = f"region {send.region}, {send.source} {mode} producer {producer_id}"
        client = Client(description, self._get_send_rule(send), issue, stalls)
        self._check_wait("ack_wait", client, send.scheduled_ms, send.end_ms, send)

    def _check_wait(
        self, name: str, client: Client, start_ms: int, end_ms: int, subject: object
    ) -> None:
        if end_ms - start_ms < MIN_REPORTED_WAIT_MS:
            return
        wait_ms = client.rule.exemption.measure_wait_ms(start_ms, end_ms)
        if wait_ms > MAX_WAIT_MS:
            issue = client.find_issue(start_ms, end_ms)
            wait = Wait(start_ms, end_ms, wait_ms, f"{name}_over_15_s", client.description, issue)
            self._findings.add_wait(wait, subject)
        is_recovering = client.rule.exemption.list_seconds(start_ms - MAX_WAIT_MS, end_ms)
        figure = f"{name}_ms_{'recovering' if is_recovering else 'surviving'}"
        self._findings.update_maximum(figure, wait_ms)

    def _check_tail(self, region: str, acks: list[Send], times: dict[int, int]) -> None:
        """After an outage, a reader must advance every 15 s until it has read its backlog."""
        rule = self._rules_by_java_client.get(f"tail-{region}", self._rules[region, "java", False])
        exemption = rule.exemptions_by_issue[SILENT_BROKER_ISSUE]
        stalls = self._silent_bootstraps.get(f"tail-{region}", [])
        client = Client(f"region {region}, java consumer", rule, BOOTSTRAP_ISSUE, stalls)
        previous_ms, has_backlog = 0, False
        for ack in acks:
            time_ms = times.get(ack.offset)
            if time_ms is None:
                self._findings.add_violation("not_delivered_in_region", region, ack)
                continue
            has_backlog = time_ms - ack.end_ms > MAX_WAIT_MS and (
                has_backlog or bool(exemption.list_seconds(ack.end_ms, time_ms))
            )
            start_ms = max(ack.end_ms, previous_ms) if has_backlog else ack.end_ms
            self._check_wait("read_delay", client, start_ms, time_ms, (region, ack))
            if has_backlog:
                backlog_ms = exemption.measure_wait_ms(ack.end_ms, time_ms)
                self._findings.update_maximum("backlog_read_ms", backlog_ms)
            previous_ms = time_ms
