"""Decommissioning a broker that cannot keep up must end, also if another region has a move.

A broker of region a runs for only a small share of the time, as on a thrashing machine, so it keeps
sessions but is never in sync. Region b has a move of events-0, which waits for that broker. The
operator decommissions it. With --control region b has no move.
"""

import os
import signal
import threading
import time
from typing import Any

from confluent_kafka import Producer

from lib.acceptance import Cluster, require, wait_until
from lib.admin_api import AdminApi
from lib.scenario import IS_CONTROL, run_scenario

PAUSE_S = 0.3
MAX_RUN_S = 0.02
TIMEOUT_S = 75


def throttle_process(pid: int, lag_event: threading.Event, stop_event: threading.Event) -> None:
    """On a fast machine MAX_RUN_S suffices to keep up, so the time shrinks until lag_event."""
    run_s = MAX_RUN_S
    while not stop_event.is_set():
        run_s *= 1 if lag_event.is_set() else 0.99
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        os.kill(pid, signal.SIGCONT)
        time.sleep(run_s)


def produce_records(bootstrap: str, stop_event: threading.Event) -> None:
    producer = Producer({"bootstrap.servers": bootstrap, "log_level": 0})
    while not stop_event.wait(0.05):
        producer.produce("events", os.urandom(200_000))
        producer.poll(0)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("move", "rebalancing", "off")
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    cluster.wait_until_in_sync(60)
    admin = AdminApi(cluster)

    def call_admin(method: str, path: str, body: object = None) -> Any:
        response = admin.send_request("c", method, path, body)
        require("error" not in response, f"{method} {path}: {response}")
        return response

    def get_partition() -> Any:
        return call_admin("GET", "/topics/events")["partitions"][0]

    replica_ids = get_partition()["replicaIds"]
    broker = next(entry for entry in admin.regions["a"]["brokers"] if entry["id"] in replica_ids)
    lag_event, stop_event = threading.Event(), threading.Event()
    for function, arguments in (
        (produce_records, (admin.regions["c"]["bootstrap"],)),
        (throttle_process, (broker["pid"], lag_event)),
    ):
        threading.Thread(target=function, args=(*arguments, stop_event), daemon=True).start()
    try:
        time.sleep(12)
        wait_until(
            lambda: broker["id"] not in get_partition()["inSyncReplicaIds"],
            120,
            "a lagging replica",
        )
        lag_event.set()
        if not IS_CONTROL:
            target_id = 4 if 3 in replica_ids else 3
            call_admin(
                "POST", "/moves", {"topic": "events", "partition": 0, "targetBrokerId": target_id}
            )
        call_admin("POST", f"/brokers/{broker['id']}/decommission")
        start_time = time.time()
        while time.time() - start_time < TIMEOUT_S:
            time.sleep(1)
            if broker["id"] not in get_partition()["replicaIds"]:
                print(f"replaced after {time.time() - start_time:.0f} s: {get_partition()}")
                return None
        print(cluster.run_command("status").stdout, cluster.run_command("move", "list").stdout)
        partition = get_partition()
        return (
            f"{TIMEOUT_S} s after the decommission of broker {broker['id']}, events-0 is still on "
            f"{partition['replicaIds']}, and in sync on {partition['inSyncReplicaIds']}"
        )
    finally:
        stop_event.set()
        time.sleep(1)


run_scenario(find_violation)
