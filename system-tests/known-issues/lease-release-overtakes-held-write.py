"""Writes that waited for a lease must not overtake earlier ones that wait for their outcome.

Region c is down and the other controllers are paused, so the leases of a and b end after 60 s. The
controllers resume 5 s later, well within request.timeout.ms. --control resumes them before that.
"""

import os
import signal
import time

from lib.acceptance import Cluster, require
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    settings = {}
    client_errors: list[object] = []
    for region in "ab":
        cluster.run_command("topic", "create", f"orders-{region}", "--partitions", PARTITION_COUNT)
        bootstrap = cluster.get_region(region)["bootstrap"]
        settings[region] = {"bootstrap.servers": bootstrap, "error_cb": client_errors.append}
    controller_pids = [cluster.get_region(region)["controllerPid"] for region in "ab"]
    cluster.run_command("local", "kill-region", "c")
    for pid in controller_pids:
        os.kill(pid, signal.SIGSTOP)
    start_s = time.time()
    time.sleep(35)
    with (
        run_producers("orders-a", settings["a"], 0.03) as sent_in_a,
        run_producers("orders-b", settings["b"], 0.03) as sent_in_b,
    ):
        time.sleep(max(0, start_s + (45 if IS_CONTROL else 65) - time.time()))
        for pid in controller_pids:
            os.kill(pid, signal.SIGCONT)
        time.sleep(3)
    require(time.time() - start_s < 82, "a request may have reached its timeout")
    require(not client_errors, f"a connection has failed: {client_errors}")
    anomalies = [
        count_anomalies(sent_values, cluster.consume_lines("a", topic))
        for topic, sent_values in (("orders-a", sent_in_a), ("orders-b", sent_in_b))
    ]
    return f"regions a and b have {anomalies}" if any(map(any, anomalies)) else None


run_scenario(find_violation, "--brokers-per-region", 1)
