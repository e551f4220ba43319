"""A delayed commit must not replace a later one, however slow its gateway's link is.

The client gives a connection up at once, and commits at another gateway. The script then sends the
first connection's request, and never closes it. With --control the client first waits for 1 s.
"""

import time

from lib.acceptance import Cluster, require, wait_until
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario

GROUP, TOPIC = "billing", "orders"


def find_violation(cluster: Cluster) -> str | None:
    bootstraps = {region: cluster.get_region(region)["bootstrap"] for region in "abc"}
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    violations = []
    # One of these has the current connection in the coordinator's region.
    for current_region, abandoned_region in ("ab", "bc", "ca"):
        for delayed_offset in (10, 200):
            time.sleep(1)
            current = Connection(bootstraps[current_region])
            wait_until(lambda c=current: c.commit_offset(GROUP, TOPIC, 100) == 0, 30, "a commit")
            abandoned = Connection(bootstraps[abandoned_region])
            time.sleep(1 if IS_CONTROL else 0.02)
            require(current.commit_offset(GROUP, TOPIC, 100) == 0, "the last commit has failed")
            abandoned.commit_offset(GROUP, TOPIC, delayed_offset)
            error_code, offset, _ = current.fetch_offset(GROUP, TOPIC)
            require(error_code == 0, f"OffsetFetch got error code {error_code}")
            if offset != 100:
                violations.append(offset)
    return f"after commits of 100, the offsets were {violations}" if violations else None


run_scenario(find_violation, "--brokers-per-region", 1, "--rtt-ms", 150)
