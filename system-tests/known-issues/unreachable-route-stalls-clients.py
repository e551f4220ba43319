"""If only HAProxy cannot reach a broker, its backup must serve that broker's partitions within 15 s.

HAProxy restarts with a closed port in its checks of that broker. With --control the port is
unchanged.
"""

import os
import signal
import socket
import subprocess
import time

from confluent_kafka import Producer

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
MAX_WAIT_S = 15


def restart_proxy(cluster: Cluster, listener_port: int, unreachable_port: int) -> None:
    config = cluster.directory / "cluster" / "haproxy.cfg"
    sections = config.read_text().split("\n\n")
    section = next(text for text in sections if f":{listener_port}\n" in text)
    health_check = next(line for line in section.splitlines() if "http-check connect" in line)
    if not IS_CONTROL:
        failing_check = f"  http-check connect port {unreachable_port}"
        config.write_text(config.read_text().replace(health_check + "\n", failing_check + "\n"))
    command = ["/usr/sbin/haproxy", "-D", "-f", str(config)]
    search = ["pgrep", "-f", f"haproxy -D -f {config}$"]
    os.kill(int(subprocess.check_output(search)), signal.SIGKILL)
    wait_until(lambda: subprocess.run(search, capture_output=True).returncode, 10, "HAProxy exits")
    subprocess.run(command, check=True, capture_output=True)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    cluster.wait_until_in_sync(60)
    require(cluster.produce_lines("a", TOPIC, ["before"], 60), "the first write failed")
    client = Producer({"bootstrap.servers": cluster.get_region("a")["bootstrap"], "log_level": 0})
    metadata = client.list_topics(TOPIC, 30)
    gateway = metadata.brokers[metadata.topics[TOPIC].partitions[0].leader]
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        restart_proxy(cluster, gateway.port, reserved.getsockname()[1])
        time.sleep(2)
        is_stored = cluster.produce_lines("a", TOPIC, ["after"], MAX_WAIT_S)
    return None if is_stored else f"librdkafka wrote nothing within {MAX_WAIT_S} s"


run_scenario(find_violation, "--load-balancer")
