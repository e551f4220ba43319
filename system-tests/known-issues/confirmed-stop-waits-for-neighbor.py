"""Two brokers of one region must not wait for each other's restart.

The operator follows docs/upgrading.md for broker 1: `permit acquire 1`, then SIGTERM. In between,
broker 2, the region's other broker, becomes degraded: its process runs a fifth of the time. The operator
then restarts broker 2. With --control broker 2 becomes degraded before any permit, and the same
restart of it must succeed.
"""

import os
import signal
import threading
import time
from pathlib import Path

from lib.acceptance import Cluster, require, wait_until
from lib.admin_api import AdminApi
from lib.scenario import IS_CONTROL, run_scenario


def throttle_process(pid: int, stop_event: threading.Event) -> None:
    try:
        while not stop_event.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.4)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.1)
    except ProcessLookupError:
        pass


def is_degraded(broker: dict) -> bool:
    return (broker.get("impairment") or {}).get("state", "").lower() == "degraded"


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 6)
    cluster.wait_until_in_sync(60)
    admin = AdminApi(cluster)
    pids = {each["id"]: each["pid"] for each in admin.regions["a"]["brokers"]}

    def get_broker(node_id: int) -> dict:
        brokers = admin.send_request("c", "GET", "/status")["brokers"]
        return next(each for each in brokers if each["id"] == node_id)

    stop_event = threading.Event()
    try:
        if not IS_CONTROL:
            cluster.run_command("permit", "acquire", 1, "--timeout", "60s")
        threading.Thread(target=throttle_process, args=(pids[2], stop_event)).start()
        wait_until(lambda: is_degraded(get_broker(2)), 60, "broker 2 degraded")
        os.kill(pids[1], signal.SIGTERM)
        time.sleep(10)
        print(cluster.run_command("status").stdout)
        start_time = time.time()
        is_written = cluster.produce_lines("a", "events", range(1000))
        print(f"written in region a: {is_written} after {time.time() - start_time:.1f} s")
        print(cluster.run_kcat("a", "-L", "-t", "events").stdout)
        restart = cluster.run_command("broker", "restart", 2, "--timeout", "60s", check=False)
        print(restart.stdout, restart.stderr, cluster.run_command("permit", "list").stdout)
        if restart.returncode == 0:
            return None
        require(Path(f"/proc/{pids[1]}").exists(), "broker 1 has exited")
        return (
            "for 70 s, broker 1 has waited for degraded broker 2, whose restart waits for broker 1"
        )
    finally:
        stop_event.set()
        time.sleep(0.5)


run_scenario(find_violation, "--set", "controller.offsets_partition_count=3")
