"""SIGTERM must not stop a crashed broker's successor while another region is isolated.

The crashed process got its permit without the gate. --control isolates no region.
"""

import os
import signal
import time

from lib.acceptance import Cluster, wait_until
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "orders", "--partitions", 1)
    cluster.wait_until_in_sync(60)
    if not IS_CONTROL:
        cluster.run_command("local", "isolate", "b")
    cluster.run_command("local", "kill-node", 1, "--hold")
    cluster.run_command("permit", "acquire", 1)
    cluster.run_command("local", "start-node", 1)
    wait_until(lambda: cluster.produce_lines("a", "orders", ["before"]), 60, "broker 1 writes")
    region = cluster.get_region("a")
    # The script is region a's scheduler from here on.
    os.kill(region["supervisorPid"], signal.SIGKILL)
    os.kill(region["brokers"][0]["pid"], signal.SIGTERM)
    time.sleep(35)
    if not cluster.produce_lines("c", "orders", ["after"], 10):
        return "SIGTERM stopped the successor, and writes stopped"
    cluster.run_command("local", "heal")
    wait_until(lambda: not cluster.get_region("a")["brokers"][0].get("pid"), 60, "broker 1 exits")
    return None


run_scenario(find_violation, "--brokers-per-region", 1)
