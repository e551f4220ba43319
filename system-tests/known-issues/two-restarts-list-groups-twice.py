"""A listing must return each group once or fail, if one broker of the region serves throughout.

The client asks the three brokers in turn. After the second answer, the first and the third broker
crash and return. --control crashes only the third. Both listings may fail, but must not repeat.
"""

import struct
import time

from lib.acceptance import Cluster, require, wait_until
from lib.group_listing import GROUP_COUNT, count_groups, create_groups
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario


def is_serving(address: str) -> bool:
    try:
        return Connection(address).fetch_offset("group-0", "orders")[0] == 0
    except (OSError, struct.error):
        return False


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("supervisor", "scale", "--region", "a", "--brokers", 3)
    addresses = create_groups(cluster)
    require(len(addresses) == 3, f"region a has the brokers {addresses}, expected three")
    node_ids = [broker["id"] for broker in cluster.get_region("a")["brokers"]]
    wait_until(lambda: all(map(is_serving, addresses)), 60, "all brokers serve")
    start_s = time.time()
    counts = [count_groups(addresses[0]), count_groups(addresses[1])]
    for node_id in [node_ids[2]] if IS_CONTROL else [node_ids[0], node_ids[2]]:
        cluster.run_command("local", "kill-node", node_id)
    wait_until(lambda: all(map(is_serving, addresses)), 45, "all brokers serve again")
    time.sleep(2)
    try:
        counts.append(count_groups(addresses[2]))
    except struct.error:  # The broker has closed the connection.
        return None
    require(time.time() - start_s < 60, "the listing took over 60 s")
    return None if sum(counts) == GROUP_COUNT else f"{counts} entries for {GROUP_COUNT} groups"


run_scenario(find_violation, "--brokers-per-region", 1)
