"""With the controllers down, a returning broker must not stop the groups of other regions.

The topic is created while that broker is down. --control creates it before the broker stops.
"""

import subprocess
import time

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

GROUP_IDS = [f"group-{index}" for index in range(9)]
CONTROLLER_IDS = (1001, 1002, 1003)
RETURNING_BROKER_ID = 1
MAX_READ_DELAY_S = 15
RUN_DURATION_S = 45


def start_consumer(cluster: Cluster, bootstrap: str, group_id: str) -> subprocess.Popen[bytes]:
    """Starts librdkafka 2.13 with the consumer protocol."""
    options = "-u -X group.protocol=consumer -X auto.offset.reset=earliest".split()
    with open(cluster.directory / group_id, "w") as output:
        return subprocess.Popen(
            [".build/clients/tools/bin/kcat", "-b", bootstrap, *options, "-G", group_id, "events"],
            stdout=output,
            stderr=subprocess.STDOUT,
        )


def list_waiting_groups(cluster: Cluster, value: str) -> list[str]:
    return [name for name in GROUP_IDS if value not in (cluster.directory / name).read_text()]


def find_violation(cluster: Cluster) -> str | None:
    if IS_CONTROL:
        cluster.run_command("topic", "create", "events", "--partitions", 1)
    cluster.wait_until_in_sync(60)
    cluster.run_command("local", "kill-node", RETURNING_BROKER_ID, "--hold")
    if not IS_CONTROL:
        cluster.run_command("topic", "create", "events", "--partitions", 1)
    bootstrap = cluster.get_region("b")["bootstrap"]
    consumers = [start_consumer(cluster, bootstrap, group_id) for group_id in GROUP_IDS]
    try:
        require(cluster.produce_lines("b", "events", ["first"]), "the first write failed")
        wait_until(lambda: not list_waiting_groups(cluster, "first"), 60, "all groups read")
        for node_id in CONTROLLER_IDS:
            cluster.run_command("local", "kill-node", node_id, "--hold")
        cluster.run_command("local", "start-node", RETURNING_BROKER_ID)
        start_time = time.time()
        while time.time() < start_time + RUN_DURATION_S:
            value = f"value-{time.time() - start_time:.1f}"
            require(cluster.produce_lines("b", "events", [value]), f"the write of {value} failed")
            deadline = time.time() + MAX_READ_DELAY_S
            while group_ids := list_waiting_groups(cluster, value):
                if time.time() > deadline:
                    print((cluster.directory / group_ids[0]).read_text()[-500:])
                    return f"{group_ids} did not receive {value} within {MAX_READ_DELAY_S} s"
                time.sleep(0.2)
            time.sleep(1)
        return None
    finally:
        for consumer in consumers:
            consumer.kill()


run_scenario(find_violation, "--brokers-per-region", 1)
