"""Plants one defect at a time in a valid history. Run with `python3 -m unittest`."""

import unittest
from collections.abc import Callable

from availability import BOOTSTRAP_ISSUE, SILENT_BROKER_ISSUE, STARVATION_ISSUE
from check import check_cluster, check_partitions
from events import Events, Fault, Wait
from history import GROUPS
from starvation import Statistics, list_starved_partitions
from waits import format_episodes

BROKERS = {"a": 1, "b": 2, "c": 3}
READERS = [*GROUPS, *(f"tail-{region}" for region in BROKERS)]
FIRST_ID, SECOND_ID, THIRD_ID = ALL_IDS = tuple(2**32 + sequence for sequence in range(3))

# Takes the probe's region, the broker's region and the second.
ProbeFailure = Callable[[str, str, int], bool]


def isolate_region(isolated: str, seconds: range = range(99)) -> ProbeFailure:
    return lambda *probe: probe[:2].count(isolated) == 1 and probe[2] in seconds


def stop_region(stopped: str, seconds: range = range(99)) -> ProbeFailure:
    return lambda _, region, second: region == stopped and second in seconds


def format_record(
    offset: int, start_ms: int, end_ms: int, skipped_reader: str = "", record_id: int = 0
) -> list[str]:
    record_id = record_id or ALL_IDS[offset]
    readers = (reader for reader in READERS if reader != skipped_reader)
    return [
        f"ack {record_id} {start_ms} {end_ms} keep-0 {offset} key",
        *(f"delivery {reader} keep-0 {offset} {record_id} {end_ms}" for reader in readers),
    ]


def list_violations(
    extra_lines: list[str],
    log_ids: tuple[int, ...] = (FIRST_ID, SECOND_ID),
    outages: tuple[ProbeFailure, ...] = (),
    mode: str = "idempotent",
    region_b_lines: tuple[str, ...] = (),
    source: str = "java",
    broker_4_downtime: range = range(0),
) -> list[str]:
    """Checks a history in which region a writes two records; `extra_lines` are region a's too.

    With `broker_4_downtime`, region a has a second broker. Expected failures are listed last.
    """
    events = Events()
    lines = [*format_record(0, 5000, 5050), *format_record(1, 6000, 6050), *extra_lines]
    send_count = sum(line.startswith(("ack", "failure")) for line in lines)
    events.add_lines(f"a.{source}", [f"producer 1 {mode}", f"sent 1 {send_count}", *lines])
    events.add_lines("b.machine", region_b_lines)
    for origin in BROKERS:
        log = [f"stored keep-0 {offset} {record_id}" for offset, record_id in enumerate(log_ids)]
        events.add_lines(f"{origin}.log", [*log, f"range keep-0 0 {len(log_ids)} 99000"])
        for region, broker_id in BROKERS.items():
            for second in range(99):
                result = int(not any(fails(origin, region, second) for fails in outages))
                probe = f"probe {region} {broker_id} {second}000 {result}"
                events.add_lines(f"{origin}.probe", [probe])
        for second in range(99 if broker_4_downtime else 0):
            probe = f"probe a 4 {second}000 {int(second not in broker_4_downtime)}"
            events.add_lines(f"{origin}.probe", [probe])
    findings = check_cluster(events, [check_partitions(events)])
    return [*findings.violations, *(f"expected:{issue}" for issue in findings.expected_failures)]


class CheckTest(unittest.TestCase):
    def test_valid_history_passes(self) -> None:
        self.assertEqual(list_violations([]), [])
        self.assertEqual(list_violations([], outages=(isolate_region("c"),)), [])
        self.assertEqual(list_violations(["fault kill 1 7000 7100", "exit 1 7150"]), [])

    def test_finds_defects_in_the_log(self) -> None:
        for violation, log_ids in {
            "acknowledged_record_lost": (FIRST_ID,),
            "offset_has_two_records": (SECOND_ID, FIRST_ID),
            "duplicate": (FIRST_ID, SECOND_ID, SECOND_ID),
            "corrupt_record": (FIRST_ID, SECOND_ID, 0),
        }.items():
            with self.subTest(violation):
                self.assertIn(violation, list_violations([], log_ids))

    def test_only_a_failed_gateway_excuses_a_java_producers_duplicate(self) -> None:
        for fault, expected in [
            ("kill 1 6010 6020", []),
            ("kill 1 1000 1010", ["duplicate_without_gateway_failure"]),
            ("kill 1001 6010 6020", ["duplicate_without_gateway_failure"]),
            ("gated-stop 1 6010 6020", ["duplicate_without_gateway_failure"]),
        ]:
            log_ids = (FIRST_ID, SECOND_ID, SECOND_ID)
            violations = list_violations([f"fault {fault}"], log_ids, mode="retrying")
            self.assertEqual(violations, expected)

    def test_a_cut_excuses_a_duplicate_only_after_the_request_timeout(self) -> None:
        for source in ("java", "librdkafka"):
            for end_s, expected in [(27, ["duplicate_without_gateway_failure"]), (38, [])]:
                lines = format_record(2, 7000, end_s * 1000 + 500)
                outages = (isolate_region("a", range(8, end_s)),)
                violations = list_violations(
                    lines, (*ALL_IDS, THIRD_ID), outages, "retrying", source=source
                )
                self.assertEqual(violations, expected)

    def test_a_silent_or_degraded_broker_excuses_a_duplicate_unlike_a_planned_stop(self) -> None:
        violation = ["duplicate_without_gateway_failure"]
        for lines, downtime, expected in [
            ([], range(6, 9), []),
            (["fault gated-stop 4 5900 5990"], range(6, 9), violation),
            (["degraded 1 7000"], range(0), []),
            (["degraded 2 7000"], range(0), violation),
            (["fault pause 4 5900 8900", "degraded 4 10000"], range(6, 9), violation),
            (["fault pause 4 5900 15900"], range(6, 16), []),
            (["fault pause 4 5900 11900", "fault pause 4 12000 18000"], range(6, 18), []),
        ]:
            log_ids = (FIRST_ID, SECOND_ID, SECOND_ID)
            violations = list_violations(
                lines, log_ids, mode="retrying", broker_4_downtime=downtime
            )
            self.assertEqual(violations, expected)

    def test_only_librdkafka_is_expected_to_reorder_at_a_gateway_change(self) -> None:
        for source, start_ms, expected in [
            ("librdkafka", 22000, "expected:librdkafka-reordered-at-restart"),
            ("librdkafka", 80000, "expected:librdkafka-reordered-at-restart"),
            ("librdkafka", 50000, "reordered_without_gateway_failure"),
            ("java", 22000, "reordered_without_gateway_failure"),
        ]:
            lines = [
                "fault gated-stop 4 10000 10500",
                "draining 1 81000",
                *format_record(2, start_ms, start_ms + 3000, record_id=THIRD_ID + 1),
                *format_record(3, start_ms, start_ms + 3000, record_id=THIRD_ID),
            ]
            log_ids = (FIRST_ID, SECOND_ID, THIRD_ID + 1, THIRD_ID)
            violations = list_violations(
                lines, log_ids, mode="retrying", source=source, broker_4_downtime=range(10, 20)
            )
            self.assertEqual(violations, [expected])

    def test_one_failed_broker_does_not_exempt_its_region(self) -> None:
        for fault, source, mode, expected in [
            ("kill 4 8000 8010", "java", "idempotent", "ack_wait_over_15_s"),
            ("kill 4 8000 8010", "librdkafka", "retrying", "ack_wait_over_15_s"),
            ("kill 4 8000 8010", "librdkafka", "idempotent", f"expected:{STARVATION_ISSUE}"),
            ("pause 4 8000 39000", "java", "idempotent", f"expected:{SILENT_BROKER_ISSUE}"),
        ]:
            lines = [f"fault {fault}", *format_record(2, 7000, 40000)]
            violations = list_violations(
                lines, ALL_IDS, mode=mode, source=source, broker_4_downtime=range(8, 39)
            )
            self.assertEqual(violations, [expected])

    def test_an_outage_excuses_only_a_send_that_has_timed_out(self) -> None:
        for end_s, expected in [(12, ["failed_send_in_surviving_region"]), (70, [])]:
            lines = [f"failure {THIRD_ID} 7000 {end_s}000 Timeout"]
            outages = (stop_region("a", range(8, end_s)),)
            self.assertEqual(list_violations(lines, outages=outages), expected)

    def test_a_groups_delay_after_a_power_loss_is_reported(self) -> None:
        lines = format_record(2, 7000, 7050, skipped_reader="classic")
        lines += ["fault power-loss 1 1000 2000", f"delivery classic keep-0 2 {THIRD_ID} 40000"]
        violations = list_violations(lines, ALL_IDS, (isolate_region("c"),))
        self.assertEqual(violations, [f"expected:{SILENT_BROKER_ISSUE}"])

    def test_finds_wrong_answers(self) -> None:
        for violation, lines in {
            "stale_latest_offset": ["latest keep-0 1 7000"],
            "latest_offset_past_log_end": ["latest keep-0 3 7000"],
            "committed_offset_went_back": [
                "commit classic keep-0 2 7000 7100",
                "committed classic keep-0 1 8000",
            ],
            "consumer_skipped_or_rewound": [f"delivery classic keep-0 0 {FIRST_ID} 7000"],
            "delivered_past_log_end": [f"delivery classic keep-0 2 {THIRD_ID} 7000"],
            "failed_send_in_surviving_region": [f"failure {THIRD_ID} 7000 8000 Timeout"],
            "misplaced_partitions": ["status 7000 0 1 0"],
            "send_without_result": ["sent 1 3"],
            "forbidden_send_accepted": ["forbidden 7000 accepted"],
            "unexpected_exit": ["fault kill 1 7000 7100", "exit 1 20000"],
            "running_after_io_error": ["fault ignored-io-error 1 7000 52000"],
            "not_in_sync_after_faults": ["unrecovered 90000"],
        }.items():
            with self.subTest(violation):
                self.assertEqual(list_violations(lines), [violation])

    def test_finds_a_skip_after_a_seek(self) -> None:
        lines = ["seek replay keep-0 0 7000", f"delivery replay keep-0 1 {SECOND_ID} 7100"]
        self.assertEqual(list_violations(lines), ["consumer_skipped_or_rewound"])

    def test_finds_a_stored_record_that_was_refused(self) -> None:
        lines = [f"failure {THIRD_ID} 7000 8000 NotEnoughReplicasException"]
        self.assertEqual(
            list_violations(lines, ALL_IDS, mode="no-retry"), ["refused_record_stored"]
        )

    def test_finds_a_java_acknowledgement_without_an_offset(self) -> None:
        lines = [f"ack {THIRD_ID} 7000 7050 keep-0 -1 key", *format_record(2, 7000, 7050)[1:]]
        self.assertEqual(list_violations(lines, ALL_IDS), ["ack_without_offset"])

    def test_finds_missing_and_late_deliveries(self) -> None:
        outages = (isolate_region("c"),)
        for reader, missing, late in [
            ("classic", "not_delivered_to_group", "group_delay_over_15_s"),
            ("tail-a", "not_delivered_in_region", "read_delay_over_15_s"),
        ]:
            lines = format_record(2, 7000, 7050, skipped_reader=reader)
            self.assertEqual(list_violations(lines, ALL_IDS, outages), [missing])
            lines.append(f"delivery {reader} keep-0 2 {THIRD_ID} 23000")
            self.assertEqual(list_violations(lines, ALL_IDS, outages), [late])

    def test_a_short_outage_does_not_excuse_a_long_wait(self) -> None:
        lines = format_record(2, 7000, 40000)
        for outage in [
            isolate_region("c"),
            stop_region("a", range(8, 10)),
            stop_region("a", range(38, 41)),
        ]:
            self.assertEqual(list_violations(lines, ALL_IDS, (outage,)), ["ack_wait_over_15_s"])

    def test_a_wait_after_a_power_loss_is_expected_only_until_the_request_timeout(self) -> None:
        for end_ms, expected in [
            (40000, [f"expected:{SILENT_BROKER_ISSUE}"]),
            (55000, ["ack_wait_over_15_s"]),
        ]:
            lines = ["fault power-loss 1 8000 10000", *format_record(2, 7000, end_ms)]
            self.assertEqual(list_violations(lines, ALL_IDS), expected)

    def test_deducts_only_a_clients_own_attempts_at_a_silent_remote_broker(self) -> None:
        violation = "ack_wait_over_15_s"
        addresses = [f"address {region} {BROKERS[region]} {region}:9200" for region in BROKERS]
        for attempts, expected in [
            (["1 c:9200 8000 26000"], f"expected:{BOOTSTRAP_ISSUE}"),
            (["1 c:9200 8000 17000", "1 c:9200 20000 29000"], f"expected:{BOOTSTRAP_ISSUE}"),
            (["1 c:9200 15000 32000"], violation),
            (["1 c:9200 8000 20000", "1 c:9200 9000 21000"], violation),
            (["1 c:9200 30000 60000"], violation),
            (["2 c:9200 8000 38000"], violation),
            (["1 b:9200 8000 38000"], violation),
            (["1 a:9201 8000 38000"], violation),
        ]:
            with self.subTest(attempts):
                lines = [*addresses, "address a 4 a:9201", *format_record(2, 7000, 40000)]
                lines += [f"bootstrap {attempt}" for attempt in attempts]
                violations = list_violations(
                    lines, ALL_IDS, (isolate_region("c"),), broker_4_downtime=range(8, 9)
                )
                self.assertEqual(violations, [expected])

    def test_deducts_only_the_starvation_of_a_sends_producer_and_partition(self) -> None:
        for starvation, expected in [
            ("1 keep-0 8000 26000", f"expected:{STARVATION_ISSUE}"),
            ("1 keep-0 15000 32000", "ack_wait_over_15_s"),
            ("1 keep-1 8000 38000", "ack_wait_over_15_s"),
            ("2 keep-0 8000 38000", "ack_wait_over_15_s"),
        ]:
            lines = [f"starved {starvation}", *format_record(2, 7000, 40000)]
            self.assertEqual(list_violations(lines, ALL_IDS, source="librdkafka"), [expected])

    def test_starvation_needs_a_full_responsive_connection_and_an_unsent_partition(self) -> None:
        def create_sample(**changes: object) -> Statistics:
            broker = {"state": "UP", "connects": 1, "rx": 20, "waitresp_cnt": 5, "outbuf_cnt": 0}
            partition = {"msgs_inflight": 0, "txmsgs": 7}
            return {
                "brokers": {"a:9200/1": broker | {"toppars": {"keep-0": {}}} | changes},
                "topics": {"keep": {"partitions": {"0": partition | changes}}},
            }

        first = create_sample(rx=10)
        for previous, current, expected in [
            (first, create_sample(), ["keep-0"]),
            (first, first, []),
            (first, create_sample(waitresp_cnt=4), []),
            (first, create_sample(state="DOWN"), []),
            (first, create_sample(connects=2), []),
            (first, create_sample(txmsgs=8), []),
            (create_sample(rx=10, msgs_inflight=1), create_sample(), []),
        ]:
            self.assertEqual(list(list_starved_partitions(previous, current)), expected)

    def test_summary_counts_every_wait_by_episode_and_client(self) -> None:
        waits = [
            Wait(50000, 70000, 20000, "ack_wait", "first", ""),
            Wait(1000, 21000, 16000, "ack_wait", "first", ""),
            Wait(2000, 22000, 17000, "ack_wait", "first", ""),
            Wait(21500, 40000, 18500, "ack_wait", "second", "k15"),
        ]
        self.assertEqual(
            list(format_episodes(waits, [Fault("kill", "a", 1, 500, 3000)])),
            [
                "Episode of waits from 1000 to 40000:",
                "  fault kill, region a, node 1: -0.5 to 2.0 s",
                "  VIOLATION ack_wait, first: 2 waits of up to 17000 ms,"
                " started 0.0 to 1.0 s, ended 20.0 to 21.0 s",
                "  k15 ack_wait, second: 1 waits of up to 18500 ms,"
                " started 20.5 to 20.5 s, ended 39.0 to 39.0 s",
                "Episode of waits from 50000 to 70000:",
                "  VIOLATION ack_wait, first: 1 waits of up to 20000 ms,"
                " started 0.0 to 0.0 s, ended 20.0 to 20.0 s",
            ],
        )

    def test_a_cut_link_excuses_a_wait_only_while_the_third_region_is_down(self) -> None:
        def cut_link(origin: str, region: str, _: int) -> bool:
            return {origin, region} == {"a", "b"}

        lines = format_record(2, 7000, 40000)
        self.assertEqual(list_violations(lines, ALL_IDS, (cut_link,)), ["ack_wait_over_15_s"])
        outages = (cut_link, stop_region("c", range(7, 39)))
        self.assertEqual(list_violations(lines, ALL_IDS, outages), [])

    def test_finds_an_acknowledgement_in_an_isolated_region(self) -> None:
        self.assertEqual(
            list_violations([], outages=(isolate_region("a"),)), ["ack_while_isolated"]
        )

    def test_a_region_that_reaches_a_broker_through_a_relay_is_not_isolated(self) -> None:
        relays = [f"peer 1002 {second}000" for second in range(99)]
        outages = (isolate_region("a"), stop_region("b"), stop_region("c"))
        self.assertEqual(list_violations(relays, outages=outages[:2]), [])
        self.assertEqual(list_violations(relays, outages=outages), ["ack_while_isolated"])

    def test_only_remote_peer_ports_end_an_isolation(self) -> None:
        for node_id, expected in [
            (1, ["ack_while_isolated"]),
            (1001, ["ack_while_isolated"]),
            (2, []),
        ]:
            lines = [f"peer {node_id} {second}000" for second in range(99)]
            self.assertEqual(list_violations(lines, outages=(isolate_region("a"),)), expected)

    def test_only_a_remote_added_broker_ends_an_isolation(self) -> None:
        for region, expected in [("a", ["ack_while_isolated"]), ("b", [])]:
            lines = [f"added {region} {second}000" for second in range(99)]
            self.assertEqual(list_violations(lines, outages=(isolate_region("a"),)), expected)

    def test_finds_a_permit_during_an_outage_unless_its_broker_was_dead(self) -> None:
        stop, expected = ["fault gated-stop 1 20000 21000"], ["permit_while_other_region_down"]
        outages = (isolate_region("c"), stop_region("a", range(15, 25)))
        self.assertEqual(list_violations(stop), [])
        self.assertEqual(list_violations(stop, outages=outages[:1]), expected)
        self.assertEqual(list_violations(stop, outages=outages), expected)
        self.assertEqual(list_violations([*stop, "fault pause 1 15000 25000"], outages=outages), [])

    def test_only_a_paused_controller_may_exit_during_a_permit_request(self) -> None:
        for node_id, pause_end_ms, request_end_ms, expected in [
            (1001, 9000, 9000, []),
            (1001, 7500, 9000, ["unexpected_exit"]),
            (1001, 9000, 7500, ["unexpected_exit"]),
            (1, 9000, 9000, ["unexpected_exit"]),
        ]:
            lines = [
                f"fault pause {node_id} 7000 {pause_end_ms}",
                f"fault permit-request {node_id} 7000 {request_end_ms}",
                f"exit {node_id} 8000",
            ]
            self.assertEqual(list_violations(lines), expected)

    def test_only_its_own_or_a_rolling_restart_explains_a_controllers_exit(self) -> None:
        for requested_id, expected in [(0, []), (1, ["unexpected_exit"])]:
            request = f"fault permit-request {requested_id} 7000 9000"
            lines = ["fault pause 1001 7000 9000", request, "exit 1001 8000"]
            self.assertEqual(list_violations(lines), expected)

    def test_a_peer_that_answers_in_the_second_of_a_stop_must_answer_before_it(self) -> None:
        for answer_ms, expected in [(20_100, []), (20_900, ["permit_while_other_region_down"])]:
            lines = ["fault gated-stop 1 20800 21000", f"answer 3 {answer_ms}"]
            outages = (isolate_region("c", range(20)),)
            self.assertEqual(list_violations(lines, outages=outages), expected)

    def test_a_client_shares_the_outage_of_a_region_only_after_a_forced_move_there(self) -> None:
        lines = ["address a 1 a:1", "address b 2 b:1", *format_record(2, 20_000, 45_000)]
        own_outage, other_outage = stop_region("a", range(10, 12)), stop_region("b", range(20, 40))
        move, return_move = "connect 1 b:1 11000", "connect 1 a:1 15000"
        for connects, outages, expected in [
            ([move], (own_outage, other_outage), []),
            ([], (own_outage, other_outage), ["ack_wait_over_15_s"]),
            ([move, return_move], (own_outage, other_outage), ["ack_wait_over_15_s"]),
            ([move], (other_outage,), ["ack_wait_over_15_s"]),
            ([move], (own_outage,), ["ack_wait_over_15_s"]),
        ]:
            self.assertEqual(list_violations([*lines, *connects], ALL_IDS, outages), expected)

    def test_a_move_to_another_region_excuses_a_reordering_but_no_duplicate(self) -> None:
        outages = (stop_region("a", range(1, 3)), stop_region("a", range(9, 11)))
        swapped = [*format_record(2, 21_000, 21_100, record_id=THIRD_ID + 1)]
        swapped += format_record(3, 20_000, 21_100, record_id=THIRD_ID)
        reordered_ids = (FIRST_ID, SECOND_ID, THIRD_ID + 1, THIRD_ID)
        move = ["address b 2 b:1", "connect 1 b:1 10000"]
        early_move = [*move, "connect 1 b:1 2000"]
        for lines, log_ids, expected in [
            ([*move, *swapped], reordered_ids, []),
            ([*early_move, *swapped], reordered_ids, ["reordered_without_gateway_failure"]),
            (swapped, reordered_ids, ["reordered_without_gateway_failure"]),
            (early_move, (FIRST_ID, SECOND_ID, SECOND_ID), ["duplicate_without_gateway_failure"]),
        ]:
            self.assertEqual(list_violations(lines, log_ids, outages, "retrying"), expected)

    def test_only_a_started_peer_without_a_fault_may_answer_late(self) -> None:
        violation = ["permit_while_other_region_down"]
        for first_late_s, first_answer_s, faults, expected in [
            (17, 21, [], []),
            (19, 21, [], violation),
            (10, 21, [], violation),
            (17, 30, [], violation),
            (17, 21, ["fault pause 3 17000 21000"], violation),
            (17, 21, ["fault isolate 0 17000 21000"], violation),
        ]:
            lines = [f"late 3 {second}000" for second in range(first_late_s, first_answer_s)]
            lines += ["fault gated-stop 1 20000 21000", *faults]
            outages = (stop_region("c", range(10, first_answer_s)),)
            self.assertEqual(list_violations(lines, outages=outages), expected)

    def test_a_hung_broker_that_resumes_must_wait_for_the_other_region(self) -> None:
        outages = (isolate_region("c", range(10, 40)), stop_region("a", range(15, 25)))
        for pause, exit_ms, expected in [
            ("pause", 26000, ["permit_while_other_region_down"]),
            ("snapshot", 26000, ["permit_while_other_region_down"]),
            ("snapshot", 24000, []),
            ("snapshot", 42000, []),
        ]:
            lines = [f"fault {pause} 1 15000 25000", f"fault gated-stop 1 20000 {exit_ms}"]
            self.assertEqual(list_violations(lines, outages=outages), expected)

    def test_finds_a_permitted_stop_before_another_regions_broker_has_returned(self) -> None:
        # Brokers 1 and 2 share no partition, so no other rule applies.
        lines = ["placement 1000 1,5,3 4,2,6", "fault gated-stop 1 20000 21000"]
        for start_ms, return_s, expected in [
            (20500, 30, ["permits_in_two_regions"]),
            (22000, 30, ["permits_in_two_regions"]),
            (29900, 30, ["permits_in_two_regions"]),
            (31000, 99, ["permits_in_two_regions"]),
            (31000, 30, []),
        ]:
            with self.subTest(start_ms=start_ms, return_s=return_s):
                violations = list_violations(
                    lines,
                    outages=(stop_region("a", range(21, return_s)),),
                    region_b_lines=(f"fault gated-stop 2 {start_ms} {start_ms + 1000}",),
                )
                self.assertEqual(violations, expected)

    def test_a_permit_ignores_only_brokers_that_share_no_partition(self) -> None:
        for placement, expected in [
            ("1,2,3 4,5,6", ["permit_while_other_region_down"]),
            ("1,2,6 3,4,5", []),
        ]:
            lines = ["fault gated-stop 1 20000 21000", f"placement 15000 {placement}"]
            self.assertEqual(list_violations(lines, outages=(stop_region("c"),)), expected)


if __name__ == "__main__":
    unittest.main()
