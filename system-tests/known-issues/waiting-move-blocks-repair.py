"""The repair of a broker with a full disk and another region's move must not wait for each other.

The disk of broker 3 (region b) is full, so it is degraded and falls behind. Broker 1 (region a) is
decommissioned, and its moves wait for broker 3. The operator runs `broker replace-disk 3` (with --restart:
`broker restart 3`). With --control broker 1 stays active. With --no-target broker 4 is full too, and
broker 3 is decommissioned first, which waits for a target. Runs in its own mount namespace.
"""

import contextlib
import shutil
import subprocess
import sys
import time

from lib.acceptance import Cluster, require, wait_until
from lib.admin_api import AdminApi
from lib.mounts import enter_mount_namespace, mount_tmpfs, set_free_bytes
from lib.scenario import IS_CONTROL, run_scenario

TIMEOUT_S = 40


def repair_broker(cluster: Cluster, admin: AdminApi) -> str | None:
    verb = "restart" if "--restart" in sys.argv else "replace-disk"
    arguments = ["broker", verb, "3", "--timeout", "60s", "--dir", cluster.directory / "cluster"]
    command = subprocess.Popen(["bin/stretchlog", *arguments])
    try:
        deadline = time.time() + TIMEOUT_S
        while time.time() < deadline:
            time.sleep(0.5)
            permits = admin.send_request("c", "GET", "/permits")
            if command.poll() == 0 or any(each["state"] != "WAITING" for each in permits):
                return None
        require("broker 2 (region a)" in str(permits), f"the permit has other blockers: {permits}")
        print(cluster.run_command("move", "list").stdout)
        print(cluster.run_command("permit", "list").stdout)
        return f"after {TIMEOUT_S} s, 'broker {verb} 3' and broker 1's moves wait for each other"
    finally:
        command.kill()


def find_violation(cluster: Cluster) -> str | None:
    node_ids = [3, 4] if "--no-target" in sys.argv else [3]
    directories = [cluster.directory / f"cluster/b/broker-{node_id}" for node_id in node_ids]
    cluster.run_command("local", "kill-region", "b")
    with contextlib.ExitStack() as stack:
        for directory in directories:
            stack.enter_context(mount_tmpfs(cluster, directory))
            shutil.rmtree(cluster.directory / "copy")
        cluster.run_command("local", "up")
        cluster.run_command("topic", "create", "events", "--partitions", 6)
        cluster.wait_until_in_sync(60)
        admin = AdminApi(cluster)

        def is_degraded() -> bool:
            brokers = admin.send_request("c", "GET", "/status")["brokers"]
            broker = next(each for each in brokers if each["id"] == 3)
            return (broker.get("impairment") or {}).get("state") == "degraded"

        def decommission_broker(node_id: int) -> None:
            response = admin.send_request("c", "POST", f"/brokers/{node_id}/decommission")
            require("error" not in response, str(response))

        for directory in directories:
            set_free_bytes(directory, 1 << 20)
        wait_until(is_degraded, 40, "broker 3 degraded")
        for partition in range(6):
            result = cluster.run_kcat("c", "-P", "-t", "events", "-p", partition, text="record\n")
            require(result.returncode == 0, result.stderr)
        if "--no-target" in sys.argv:
            decommission_broker(3)
        if not IS_CONTROL:
            decommission_broker(1)
        time.sleep(3)
        return repair_broker(cluster, admin)


enter_mount_namespace()
run_scenario(find_violation, "--set", "controller.offsets_partition_count=3")
