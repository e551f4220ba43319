"""A producer without idempotence must move once its broker has exited, also if it paused before.

A default librdkafka producer writes 50 records/s. Broker 2 is stopped with SIGSTOP, and killed about
1 s later. The bound is 4 s after the kill. --control omits the pause, and --load-balancer adds HAProxy.
"""

import os
import signal
import sys
import threading
import time

from confluent_kafka import Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

MAX_WAIT_S = 4


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 6)
    producer = Producer({"bootstrap.servers": cluster.get_region("a")["bootstrap"], "log_level": 0})
    waits_s = []
    pid = next(each["pid"] for each in cluster.get_region("a")["brokers"] if each["id"] == 2)
    kill_times_s = []

    def kill_broker() -> None:
        if not IS_CONTROL:
            os.kill(pid, signal.SIGSTOP)
        cluster.run_command("local", "kill-node", 2, "--hold")
        kill_times_s.append(time.time())

    killer = threading.Thread(target=kill_broker)
    for index in range(1_300):
        if index == 600:
            waits_s.clear()
            killer.start()
        producer.produce(
            "events",
            str(index),
            partition=index % 6,
            on_delivery=lambda _error, _message, start_s=time.time(): waits_s.append(
                time.time() - max([start_s, *kill_times_s]) if kill_times_s else 0
            ),
        )
        producer.poll(0)
        time.sleep(0.02)
    require(producer.flush(30) == 0, "records are unanswered 30 s after the last send")
    killer.join()
    print(f"longest wait: {max(waits_s):.1f} s")
    if max(waits_s) > MAX_WAIT_S:
        return f"a write waited {max(waits_s):.1f} s after the kill"
    return None


run_scenario(find_violation, *(["--load-balancer"] if "--load-balancer" in sys.argv else []))
