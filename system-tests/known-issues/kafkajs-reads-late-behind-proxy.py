"""Behind HAProxy, KafkaJS consumers must read each record within 15 s while a broker is silent.

Each of the region's two brokers pauses for 20 s. With --control none does.
"""

import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, wait_until
from lib.fault_proxy import start_thread
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
CONSUMER_COUNT = 40
CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "staggered_consumers.js"
PAUSE_S = 20
MAX_WAIT_S = 15


def send_times(bootstrap: str, stop_event: threading.Event) -> None:
    producer = Producer({"bootstrap.servers": bootstrap, "log_level": 0})
    while not stop_event.wait(0.2):
        producer.produce(TOPIC, str(time.time()))
        producer.poll(0)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 6)
    region = cluster.get_region("a")
    arguments = [region["bootstrap"], TOPIC, str(CONSUMER_COUNT)]
    waits_s_by_consumer: dict[str, float] = {}
    stop_event = threading.Event()
    start_thread(send_times, cluster.get_region("b")["bootstrap"], stop_event)
    with subprocess.Popen(
        [".build/clients/tools/bin/node", CLIENT_SOURCE, *arguments],
        env={**os.environ, "NODE_PATH": ".build/clients/node_modules"},
        stdout=subprocess.PIPE,
        text=True,
    ) as consumer:

        def record_waits() -> None:
            for line in consumer.stdout or []:
                index, wait_s = line.split()
                waits_s_by_consumer[index] = max(waits_s_by_consumer.get(index, 0), float(wait_s))

        try:
            start_thread(record_waits)
            wait_until(lambda: len(waits_s_by_consumer) == CONSUMER_COUNT, 60, "all consumers read")
            time.sleep(5)
            for broker in [] if IS_CONTROL else region["brokers"]:
                os.kill(broker["pid"], signal.SIGSTOP)
                time.sleep(PAUSE_S)
                os.kill(broker["pid"], signal.SIGCONT)
                time.sleep(PAUSE_S)
        finally:
            stop_event.set()
            consumer.kill()
    waits_s = sorted(waits_s_by_consumer.values())
    print("the longest waits in seconds:", *(f"{wait_s:.1f}" for wait_s in waits_s))
    return f"a record was read after {max(waits_s):.1f} s" if max(waits_s) > MAX_WAIT_S else None


run_scenario(find_violation, "--load-balancer")
