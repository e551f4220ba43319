"""A delayed commit must not lower a newer offset, also if its connection's close never arrives.

The script sends the old connection's request late, as a proxy or network would deliver it.
--control delivers it before the newer commit.
"""

from lib.acceptance import Cluster, require, wait_until
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    bootstrap = cluster.get_region("a")["bootstrap"]
    cluster.run_command("topic", "create", "orders", "--partitions", 1)
    abandoned, current = Connection(bootstrap), Connection(bootstrap)
    wait_until(
        lambda: abandoned.commit_offset("billing", "orders", 5) == 0, 30, "a commit succeeds"
    )
    if IS_CONTROL:
        abandoned.commit_offset("billing", "orders", 10)
    require(current.commit_offset("billing", "orders", 100) == 0, "the newer commit failed")
    if not IS_CONTROL:
        abandoned.commit_offset("billing", "orders", 10)
    error_code, offset, _ = current.fetch_offset("billing", "orders")
    require(error_code == 0, f"OffsetFetch got error code {error_code}")
    return (
        None if offset == 100 else f"the client's last commit was 100, and the offset is {offset}"
    )


run_scenario(find_violation, "--brokers-per-region", 1)
