"""Turns a scenario's outcome into a script's exit code."""

import sys
import traceback
from collections.abc import Callable
from typing import NoReturn

from lib.acceptance import Cluster, start_cluster
from lib.apache_kafka import start_kafka_cluster

IS_CONTROL = "--control" in sys.argv
USES_KAFKA = "--kafka" in sys.argv
JVM_OPTIONS = (
    "--jvm-option=-Xmx384m",
    "--jvm-option=-XX:TieredStopAtLevel=1",
    "--jvm-option=-ea:io.stretchlog...",
)


def run_main(run_case: Callable[[bool], tuple[bool, str]]) -> NoReturn:
    """run_case(is_control) returns (is_correct, verdict). Exits with 0, 1, or 2 if it raises."""
    try:
        is_correct, verdict = run_case(IS_CONTROL)
    except (Exception, SystemExit):
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print(("PASS: " if is_correct else "FAIL: ") + verdict)
    sys.exit(0 if is_correct else 1)


def run_scenario(
    find_violation: Callable[[Cluster], str | None], *cluster_options: object
) -> NoReturn:
    """Starts a cluster for find_violation, which returns None for a correct result.

    With --kafka the cluster is Apache Kafka, and cluster_options do not apply.
    """

    def run_case(_: bool) -> tuple[bool, str]:
        with (
            start_kafka_cluster() if USES_KAFKA else start_cluster(*JVM_OPTIONS, *cluster_options)
        ) as cluster:
            violation = find_violation(cluster)
        return violation is None, violation or "no violation"

    run_main(run_case)
