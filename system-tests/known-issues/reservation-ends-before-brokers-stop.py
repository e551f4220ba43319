"""A broker that has passed its last check in a reserved region must count as down.

The operator reserves region a, and sends SIGTERM to its controller and then to its brokers, as the
runbook says. The supervisor starts the controller again, which ends the reservation. Broker 1 is
still draining then, because a producer with acks=0 and one write a minute is connected. Broker 3 (region b) has received SIGTERM
meanwhile, and waits for the gate. The supervisors are paused so that no stopped broker returns.
With --control region a is not reserved, and broker 1 stops under a permit of its own.
"""

import os
import signal
import threading
import time
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, require
from lib.admin_api import AdminApi
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 6


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def produce_without_acks(bootstrap: str, stop_event: threading.Event) -> None:
    producer = Producer({"bootstrap.servers": bootstrap, "acks": 0, "log_level": 0})
    while not stop_event.is_set():
        for partition in range(PARTITION_COUNT):
            producer.produce("events", b"scan", partition=partition)
        producer.flush(10)
        stop_event.wait(60)


def list_writable_partitions(bootstrap: str) -> list[int]:
    partitions = []
    producer = Producer(
        {"bootstrap.servers": bootstrap, "message.timeout.ms": 20000, "log_level": 0}
    )
    for partition in range(PARTITION_COUNT):
        producer.produce(
            "events",
            b"probe",
            partition=partition,
            on_delivery=lambda error, message: error or partitions.append(message.partition()),
        )
    producer.flush(25)
    return sorted(partitions)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", PARTITION_COUNT)
    cluster.wait_until_in_sync(60)
    admin = AdminApi(cluster)
    regions = admin.regions
    pids = {each["id"]: each["pid"] for region in regions.values() for each in region["brokers"]}
    log_directory = cluster.directory / "cluster/a/supervisor/logs"
    controller_log = next(log_directory.glob("controller*.log"))
    stop_event = threading.Event()
    arguments = (regions["a"]["bootstrap"], stop_event)
    threading.Thread(target=produce_without_acks, args=arguments, daemon=True).start()
    time.sleep(12)
    supervisor_pids = [regions[name]["supervisorPid"] for name in "ab"]
    try:
        os.kill(supervisor_pids[1], signal.SIGSTOP)
        if IS_CONTROL:
            cluster.run_command("permit", "acquire", 1001)
        else:
            print(cluster.run_command("permit", "check-region", "a", "--reserve").stdout)
        os.kill(regions["a"]["controllerPid"], signal.SIGTERM)
        while is_running(regions["a"]["controllerPid"]):
            time.sleep(0.02)
        log_size = controller_log.stat().st_size
        while controller_log.stat().st_size == log_size:  # The successor's first line.
            time.sleep(0.02)
        os.kill(supervisor_pids[0], signal.SIGSTOP)
        os.kill(pids[1], signal.SIGTERM)
        time.sleep(0.2)
        os.kill(pids[3], signal.SIGTERM)
        start_time, previous_state = time.time(), None
        while time.time() - start_time < 30:
            permits = admin.send_request("c", "GET", "/permits")
            state = (
                [(each["nodeId"], each["state"]) for each in permits if isinstance(each, dict)],
                [node_id for node_id in pids if not is_running(pids[node_id])],
            )
            if state != previous_state:
                print(f"{time.time() - start_time:.1f} s: permits {state[0]}, exited {state[1]}")
            previous_state = state
            time.sleep(0.1)
        require(state[1], "no broker has stopped")
        if not {1, 3} <= set(state[1]):
            return None
        print(cluster.run_command("status").stdout)
        writable = list_writable_partitions(regions["c"]["bootstrap"])
        return f"the gate has let brokers 1 and 3 stop; of 6 partitions, {writable} accept writes"
    finally:
        stop_event.set()
        for pid in supervisor_pids:
            os.kill(pid, signal.SIGCONT)


run_scenario(find_violation, "--set", "controller.offsets_partition_count=3")
