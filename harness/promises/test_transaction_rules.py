"""Plants one defect at a time in a valid history of transactions."""

import unittest

from events import Findings
from transaction_rules import TransactionChecker

VALID_HISTORY = """\
init job old 0 1
begin aborted old 0 1
begin first old 0 2
commit first 2
committed first
begin unknown old 2 4
commit unknown 3
init job new 4 5
read final-a 0 1 first 0
read final-a 0 2 first 1
end final-a 0 9 9
offset job 2
"""


def list_violations(history: str) -> list[str]:
    findings = Findings()
    TransactionChecker(history.splitlines(), findings).check_all()
    return sorted(findings.violations)


class TransactionRulesTest(unittest.TestCase):
    def test_valid_history_has_no_violation(self) -> None:
        self.assertEqual(list_violations(VALID_HISTORY), [])

    def test_each_added_event_violates_its_rule(self) -> None:
        for line, rule in {
            "read tail-b 0 0 aborted 0": "aborted_read",
            "committed unknown": "committed_record_lost",
            "read final-a 0 4 unknown 2": "torn_transaction",
            "read tail-b 0 2 first 1": "regions_disagree",
            "end final-b 0 9 9": "regions_disagree",
            "read final-a 0 3 first 1": "input_not_processed_once",
            "offset job 4": "input_not_processed_once",
            "end final-a 1 3 9": "hanging_transaction",
            "fatal 7 error": "transactional_client_stopped",
        }.items():
            with self.subTest(line):
                self.assertIn(rule, list_violations(VALID_HISTORY + line))

    def test_commit_after_a_successor_must_not_take_effect(self) -> None:
        history = VALID_HISTORY.replace("commit first 2", "commit first 6")
        self.assertEqual(list_violations(history), ["fenced_producer_committed"])

    def test_records_without_their_offset_are_torn(self) -> None:
        history = VALID_HISTORY.replace("offset job 2", "offset job 0")
        self.assertEqual(list_violations(history), ["torn_transaction"])
