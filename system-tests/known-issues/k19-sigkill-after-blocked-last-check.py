"""Neither the kubelet nor the operator may kill a broker whose last check is blocked.

Runs one test of deploy/test-kubernetes: a drain asks for a grace period of 5 s, and another region
fails just before SIGTERM, for longer than the operator's own timeout. --control only drains.
"""

import subprocess

from lib.acceptance import require
from lib.scenario import run_main

VIOLATION = "the broker was killed while its last check was blocked"


def run_case(is_control: bool) -> tuple[bool, str]:
    test_name = (
        "drainsInAllThreeClustersAtOnceComplete"
        if is_control
        else "evictedBrokerIsNotKilledWhileItsLastCheckIsBlocked"
    )
    options = [f"-Dit.test=KubernetesIT#{test_name}", "-Dkubernetes.extended=true"]
    result = subprocess.run(["deploy/test-kubernetes", *options], capture_output=True, text=True)
    if VIOLATION in result.stdout:
        return False, VIOLATION
    require(result.returncode == 0, result.stdout[-3000:] + result.stderr[-1000:])
    return True, "no violation"


run_main(run_case)
