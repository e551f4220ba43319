"""docs/topics.md says that DeleteRecords removes records without a controller leader.

Two controllers are stopped. --control stops one.
"""

import time

from lib.acceptance import Cluster, require
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    require(cluster.produce_lines("a", "events", range(10)), "the first writes failed")
    for node_id in (1002,) if IS_CONTROL else (1002, 1003):
        cluster.run_command("local", "kill-node", node_id, "--hold")
    time.sleep(6)
    require(cluster.produce_lines("a", "events", range(10)), "the later writes failed")
    bootstrap = cluster.get_region("a")["bootstrap"]
    error_codes = [Connection(bootstrap).delete_records("events", 5)[1] for _ in range(2)]
    return None if 0 in error_codes else f"DeleteRecords failed with the error codes {error_codes}"


run_scenario(find_violation, "--brokers-per-region", 1)
