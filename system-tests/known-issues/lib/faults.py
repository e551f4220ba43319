"""Faults that affect the clients of region a in the same way on Stretchlog and Apache Kafka."""

import time
from collections.abc import Callable

from lib.acceptance import Cluster

Fault = Callable[[Cluster], None]
# Each of the region's two brokers, twice.
KILLED_NODE_IDS = (1, 2, 1, 2)


def kill_broker(cluster: Cluster, node_id: int) -> None:
    """The broker is restarted at once."""
    cluster.run_command("local", "kill-node", node_id)
    time.sleep(15)
    cluster.wait_until_in_sync(120)


def kill_brokers(cluster: Cluster) -> None:
    for node_id in KILLED_NODE_IDS:
        kill_broker(cluster, node_id)


def isolate_briefly(cluster: Cluster) -> None:
    """Isolates the region three times for 4 s, which is within any default request timeout."""
    for command in [["isolate", "a"], ["heal"]] * 3:
        cluster.run_command("local", *command)
        time.sleep(4)
    time.sleep(11)


def wait_without_fault(_: Cluster) -> None:
    time.sleep(30)
