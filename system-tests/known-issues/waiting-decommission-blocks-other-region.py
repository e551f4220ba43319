"""A decommission that waits for a target must not stop the decommission of another region.

Broker 6 is down, so the decommission of broker 5 (region c) has no target, and waits. Broker 5 is
healthy and in sync. Then broker 1 (region a) is decommissioned: broker 2 is a healthy target, and
all its partitions are in sync in both other regions. With --control broker 5 stays active.
"""

import time

from lib.acceptance import Cluster, require
from lib.admin_api import AdminApi
from lib.scenario import IS_CONTROL, run_scenario

TIMEOUT_S = 60


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("move", "rebalancing", "off")
    cluster.run_command("topic", "create", "events", "--partitions", 12)
    cluster.wait_until_in_sync(60)
    admin = AdminApi(cluster)
    partitions = admin.send_request("b", "GET", "/topics/events")["partitions"]
    require(not any({1, 6} <= set(each["replicaIds"]) for each in partitions), "1 shares with 6")
    cluster.run_command("local", "kill-node", 6, "--hold")
    time.sleep(6)
    for broker_id in [1] if IS_CONTROL else [5, 1]:
        response = admin.send_request("b", "POST", f"/brokers/{broker_id}/decommission")
        require("error" not in response, str(response))
    start_time = time.time()
    while time.time() - start_time < TIMEOUT_S:
        time.sleep(1)
        brokers = admin.send_request("b", "GET", "/status")["brokers"]
        broker = next(each for each in brokers if each["id"] == 1)
        if broker["state"] == "DECOMMISSIONED":
            print(f"decommissioned after {time.time() - start_time:.0f} s")
            return None
    print(cluster.run_command("broker", "list").stdout, cluster.run_command("move", "list").stdout)
    for log_file in cluster.directory.glob("cluster/*/supervisor/logs/controller*"):
        print(*(line for line in log_file.open() if "decommission of" in line), end="")
    return f"after {TIMEOUT_S} s, broker 1 still has {broker['replicaCount']} replicas, and no move"


run_scenario(find_violation, "--set", "controller.offsets_partition_count=3")
