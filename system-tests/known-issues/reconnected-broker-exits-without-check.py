"""After SIGTERM, a process that is connected to another region exits only after its last check.

Broker 3 (region b) is down, so broker 1 (region a) keeps serving after SIGTERM. Region a is then
isolated for a few seconds. Broker 1 reconnects while it drains a producer with acks=0, and its
partitions accept writes again. --control leaves the isolation out.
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


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 6)
    cluster.wait_until_in_sync(60)
    admin = AdminApi(cluster)
    partitions = admin.send_request("c", "GET", "/topics/events")["partitions"]
    partition = next(each["partition"] for each in partitions if {1, 3} <= set(each["replicaIds"]))
    pid = next(each["pid"] for each in admin.regions["a"]["brokers"] if each["id"] == 1)
    log_file = cluster.directory / "cluster/a/supervisor/logs/broker-1.log"
    idle_producer = Producer(
        {"bootstrap.servers": admin.regions["a"]["bootstrap"], "acks": 0, "log_level": 0}
    )
    idle_producer.produce("events", b"scan", partition=partition)
    idle_producer.flush(10)
    acknowledgement_times = []

    def produce_records() -> None:
        producer = Producer({"bootstrap.servers": admin.regions["c"]["bootstrap"], "log_level": 0})
        while True:
            producer.produce(
                "events",
                b"probe",
                partition=partition,
                on_delivery=lambda error, _: error or acknowledgement_times.append(time.time()),
            )
            producer.poll(0.05)

    threading.Thread(target=produce_records, daemon=True).start()
    cluster.run_command("local", "kill-node", 3, "--hold")
    time.sleep(5)
    os.kill(pid, signal.SIGTERM)
    time.sleep(5)
    require(is_running(pid), "broker 1 has stopped before the isolation")
    if not IS_CONTROL:
        cluster.run_command("local", "isolate", "a")
        while "starts draining" not in log_file.read_text():
            time.sleep(0.05)
        time.sleep(3.2)
        cluster.run_command("local", "heal")
    heal_time = time.time()
    while is_running(pid) and time.time() - heal_time < 20:
        time.sleep(0.05)
    if is_running(pid):
        return None
    exit_time = time.time()
    print(*(line for line in log_file.open() if "drain" in line or "has stopped" in line), sep="")
    times = [each - heal_time for each in acknowledgement_times if heal_time < each < exit_time]
    print(f"exit {exit_time - heal_time:.1f} s after the heal; {len(times)} writes in between")
    require(times, "broker 1 exited before it had reconnected: 'local heal' was too slow")
    return (
        f"events-{partition} was writable through broker 1 from {times[0]:.1f} s after the heal,"
        f" and broker 1 exited at {exit_time - heal_time:.1f} s, while broker 3 was down"
    )


run_scenario(find_violation, "--set", "controller.offsets_partition_count=3")
