"""A cluster's consumer groups, as single brokers list them."""

import functools

from lib.acceptance import Cluster, require, wait_until
from lib.kafka_wire import Connection

GROUP_COUNT = 8


def create_groups(cluster: Cluster) -> list[str]:
    """Creates GROUP_COUNT groups, and returns the addresses of the brokers of region a by node id."""
    bootstrap: str = cluster.get_region("a")["bootstrap"]
    cluster.run_command("topic", "create", "orders", "--partitions", 1)
    addresses = bootstrap.split(",")

    def commit_offset(group: str) -> bool:
        return any(
            Connection(address).commit_offset(group, "orders", 0) == 0 for address in addresses
        )

    for index in range(GROUP_COUNT):
        wait_until(functools.partial(commit_offset, f"group-{index}"), 30, "a commit")
    return addresses


def count_groups(address: str) -> int:
    """Sends the request of KafkaJS."""
    error_code, group_count = Connection(address).send_request(16, 2, b"").read_fields("4xhi")
    require(error_code == 0, f"ListGroups at {address} got error code {error_code}")
    return int(group_count)
