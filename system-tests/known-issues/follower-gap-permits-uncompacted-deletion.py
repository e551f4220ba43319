"""A leader that missed a compaction must not delete a live key beside a compacted replica with a gap.

The partition has 0.5 MB of live records and retention.bytes=2000000. One follower returns from an
outage, and the other follower's region fails during its backfill. --control waits for that backfill.
"""

import time

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario
from lib.uncompacted_leader import REGIONS, TOPIC, create_uncompacted_leader, produce_records


def find_violation(cluster: Cluster) -> str | None:
    region, (returning_id, failing_id) = create_uncompacted_leader(cluster)
    cluster.run_command("topic", "create", "traffic", "--partitions", 1)

    cluster.run_command("local", "kill-node", returning_id, "--hold")
    produce_records(cluster, region, "".join(f"new{index}:{'v' * 10_000}\n" for index in range(50)))
    # Other traffic removes those entries from the leader's memory, so the follower gets a gap.
    for _ in range(3):
        time.sleep(3)
        require(cluster.produce_lines(region, "traffic", ["v" * 10_000] * 200), "kcat failed")
    cluster.run_command("topic", "delete", "traffic")
    require("live" in cluster.consume_lines(region, TOPIC, "%k"), "key lost before the trigger")
    cluster.run_command("local", "start-node", returning_id)
    time.sleep(5)
    if IS_CONTROL:
        cluster.wait_until_in_sync(90)
    has_gap = any(broker["gapReplicaCount"] for broker in cluster.get_status()["brokers"])
    require(has_gap != IS_CONTROL, f"has_gap is {has_gap} before the isolation")
    cluster.run_command("local", "isolate", REGIONS[failing_id])
    time.sleep(12)
    cluster.run_command("local", "heal")
    cluster.wait_until_in_sync(90)
    keys = {name: cluster.consume_lines(name, TOPIC, "%k") for name in REGIONS.values()}
    require(all("new49" in each for each in keys.values()), "a final read is incomplete")
    regions = [name for name in keys if "live" not in keys[name]]
    return f"the key 'live' was deleted in regions {regions}" if regions else None


# The cap stands for a large backlog: it makes the uncompressed backfill of 0.5 MB take 25 s.
run_scenario(
    find_violation,
    "--brokers-per-region",
    1,
    "--set=backfill.max_bytes_per_second=20000",
    "--set=transport.compression=off",
)
