"""A permitted stop must not take a partition's majority. --control leaves broker 2 running.

Like the kubelet, this script sends SIGKILL if SIGTERM has not ended the process. It waits 10 s, not 60 s.
"""

import contextlib
import os
import signal
import time

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "orders", "--partitions", 1)
    region = cluster.get_region("a")
    cluster.run_command("permit", "acquire", 1)
    # The script is region a's scheduler from here on.
    os.kill(region["supervisorPid"], signal.SIGKILL)
    if not IS_CONTROL:
        cluster.run_command("local", "kill-node", 2, "--hold")
    os.kill(region["brokers"][0]["pid"], signal.SIGTERM)
    time.sleep(10)
    with contextlib.suppress(ProcessLookupError):
        os.kill(region["brokers"][0]["pid"], signal.SIGKILL)
    if cluster.produce_lines("c", "orders", ["record"], timeout_s=20):
        return None
    return "SIGKILL ended a broker whose last check was blocked, and writes stopped"


run_scenario(find_violation, "--brokers-per-region", 1)
