"""Behind HAProxy, a KafkaJS consumer must read each record within 15 s while a broker is silent.

Each of the region's two brokers pauses for 20 s. With --control none does.
"""

import os
import signal
import subprocess
import threading
import time

from confluent_kafka import Producer

from lib.acceptance import Cluster, wait_until
from lib.fault_proxy import start_thread
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
DRIVER = [".build/clients/tools/bin/node", "system-tests/clients/kafkajs_client.js", "consume"]
PAUSE_S = 20
MAX_WAIT_S = 15


def send_times(bootstrap: str, stop_event: threading.Event) -> None:
    producer = Producer({"bootstrap.servers": bootstrap, "log_level": 0})
    while not stop_event.wait(0.05):
        producer.produce(TOPIC, str(time.time()))
        producer.poll(0)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 6)
    region = cluster.get_region("a")
    waits_s: list[float] = []
    stop_event = threading.Event()
    start_thread(send_times, cluster.get_region("b")["bootstrap"], stop_event)
    with subprocess.Popen(
        [*DRIVER, region["bootstrap"], TOPIC],
        env={**os.environ, "NODE_PATH": ".build/clients/node_modules"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as consumer:

        def record_waits() -> None:
            for line in consumer.stdout or []:
                waits_s.append(time.time() - float(line))

        try:
            start_thread(record_waits)
            wait_until(lambda: len(waits_s) > 100, 60, "the consumer reads")
            for broker in [] if IS_CONTROL else region["brokers"]:
                os.kill(broker["pid"], signal.SIGSTOP)
                time.sleep(PAUSE_S)
                os.kill(broker["pid"], signal.SIGCONT)
                time.sleep(PAUSE_S)
        finally:
            stop_event.set()
            consumer.kill()
    print(f"the longest wait is {max(waits_s):.1f} s")
    return f"a record was read after {max(waits_s):.1f} s" if max(waits_s) > MAX_WAIT_S else None


run_scenario(find_violation, "--load-balancer")
