"""A librdkafka producer must be able to abort a transaction whose registration is lost in a crash.

A coordinator's broker hangs for 2 s, and is then killed and restarted.
With --control that starts after the transaction's first record.
"""

import time

from lib.aborting_producers import PRODUCER_COUNT, find_fatal_errors
from lib.acceptance import Cluster
from lib.kafka_wire import Connection
from lib.scenario import run_scenario


def find_violation(cluster: Cluster) -> str | None:
    node_id = 0

    def pause_coordinator() -> None:
        nonlocal node_id
        connection = Connection(cluster.get_region("a")["bootstrap"])
        node_id = connection.find_transaction_coordinator("job-0")
        cluster.run_command("local", "pause-node", node_id)

    def kill_later() -> None:
        time.sleep(2)
        cluster.run_command("local", "kill-node", node_id)

    return find_fatal_errors(cluster, pause_coordinator, kill_later, [0.5] * PRODUCER_COUNT)


run_scenario(find_violation)
