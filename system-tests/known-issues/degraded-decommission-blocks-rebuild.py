"""A replaced disk must be rebuilt, also while a degraded broker of another region is decommissioned.

Broker 1 (region a) runs a fifth of the time, so it is degraded but votes and keeps up. The disk of
broker 3 (region b) fails. The operator decommissions broker 1, and starts broker 3 on an empty disk.
With --control broker 1 is decommissioned too, but is not degraded. With --no-decommission it is
degraded and stays active.
"""

import os
import shutil
import signal
import sys
import threading
import time

from lib.acceptance import Cluster, require, wait_until
from lib.admin_api import AdminApi
from lib.scenario import IS_CONTROL, run_scenario

TIMEOUT_S = 75


def throttle_process(pid: int, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.4)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.1)


def is_degraded(broker: dict) -> bool:
    return (broker.get("impairment") or {}).get("state", "").lower() == "degraded"


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("move", "rebalancing", "off")
    cluster.run_command("topic", "create", "events", "--partitions", 6)
    cluster.wait_until_in_sync(60)
    require(cluster.produce_lines("c", "events", range(1000)), "the first records failed")
    admin = AdminApi(cluster)
    brokers = {each["id"]: each for region in admin.regions.values() for each in region["brokers"]}

    def get_status() -> dict:
        return admin.send_request("c", "GET", "/status")

    def get_broker(node_id: int) -> dict:
        return next(each for each in get_status()["brokers"] if each["id"] == node_id)

    stop_event = threading.Event()
    try:
        if not IS_CONTROL:
            threading.Thread(target=throttle_process, args=(brokers[1]["pid"], stop_event)).start()
            wait_until(lambda: is_degraded(get_broker(1)), 60, "broker 1 degraded")
        disk_id = get_broker(3)["diskId"]
        cluster.run_command("local", "kill-node", 3, "--hold")
        shutil.rmtree(brokers[3]["dataDir"])
        if "--no-decommission" not in sys.argv:
            print(admin.send_request("c", "POST", "/brokers/1/decommission"))
        time.sleep(5)
        cluster.run_command("local", "start-node", 3)
        wait_until(lambda: get_broker(3)["diskId"] != disk_id, 60, "the new disk of broker 3")
        start_time = time.time()
        while time.time() - start_time < TIMEOUT_S:
            time.sleep(2)
            partitions = admin.send_request("c", "GET", "/topics/events")["partitions"]
            missing = [
                each["partition"]
                for each in partitions
                if 3 in each["replicaIds"] and 3 not in each["inSyncReplicaIds"]
            ]
            if not missing and time.time() - start_time > 6:
                print(f"rebuilt after {time.time() - start_time:.0f} s")
                return None
        print(cluster.run_command("status").stdout, cluster.run_command("move", "list").stdout)
        print("writes succeed:", cluster.produce_lines("c", "events", range(1000)))
        return f"{TIMEOUT_S} s after its start, broker 3 has no copy of the partitions {missing}"
    finally:
        stop_event.set()
        time.sleep(0.5)


run_scenario(find_violation, "--set", "controller.offsets_partition_count=3")
