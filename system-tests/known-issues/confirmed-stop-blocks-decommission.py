"""A confirmed stop and the decommission of its degraded peer must not wait for each other.

The operator of region b follows docs/upgrading.md for broker 3: `permit acquire 3`, then SIGTERM. In
between, its peer broker 1 (region a) becomes degraded, and that region's operator decommissions it.
With --control broker 3 gets only SIGTERM, after the degradation.
"""

import os
import signal
import threading
import time

from lib.acceptance import Cluster, wait_until
from lib.admin_api import AdminApi
from lib.scenario import IS_CONTROL, run_scenario

TIMEOUT_S = 70


def throttle_process(pid: int, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.35)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.15)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 6)
    cluster.wait_until_in_sync(60)
    admin = AdminApi(cluster)
    pids = {each["id"]: each["pid"] for name in "ab" for each in admin.regions[name]["brokers"]}

    def get_broker(node_id: int) -> dict:
        brokers = admin.send_request("c", "GET", "/status")["brokers"]
        return next(each for each in brokers if each["id"] == node_id)

    def is_degraded(node_id: int) -> bool:
        return (get_broker(node_id).get("impairment") or {}).get("state") == "degraded"

    stop_event = threading.Event()
    try:
        if not IS_CONTROL:
            cluster.run_command("permit", "acquire", 3, "--timeout", "60s")
        threading.Thread(target=throttle_process, args=(pids[1], stop_event)).start()
        wait_until(lambda: is_degraded(1), 60, "broker 1 degraded")
        time.sleep(8)
        os.kill(pids[3], signal.SIGTERM)
        admin.send_request("c", "POST", "/brokers/1/decommission")
        start_time = time.time()
        while time.time() - start_time < TIMEOUT_S:
            time.sleep(1)
            if get_broker(1)["state"] == "DECOMMISSIONED":
                print(f"decommissioned after {time.time() - start_time:.0f} s")
                return None
        print(cluster.run_command("status").stdout, cluster.run_command("move", "list").stdout)
        return f"after {TIMEOUT_S} s, broker 1 still has {get_broker(1)['replicaCount']} replicas"
    finally:
        stop_event.set()
        time.sleep(0.6)


run_scenario(find_violation, "--set", "controller.offsets_partition_count=3")
