"""A region's outage must not make retention by size delete a live key of a formerly compacted topic.

The partition has 10 KB of live records and retention.bytes=2000000. Its leader has missed a
compaction. A follower replaces its disk and copies the leader's log, and the region of the only
compacted replica is then cut off for 12 s. --control leaves that outage out.
"""

import time

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario
from lib.uncompacted_leader import REGIONS, TOPIC, create_uncompacted_leader


def find_violation(cluster: Cluster) -> str | None:
    region, (wiped_id, failing_id) = create_uncompacted_leader(cluster)

    # The cut only selects the source of the backfill, which is otherwise either replica.
    cluster.run_command("local", "cut", REGIONS[wiped_id], REGIONS[failing_id])
    cluster.run_command("local", "wipe-disk", wiped_id)
    time.sleep(15)
    cluster.run_command("local", "heal")
    cluster.wait_until_in_sync(90)
    time.sleep(6)
    require("live" in cluster.consume_lines(region, TOPIC, "%k"), "key lost before the trigger")
    if not IS_CONTROL:
        cluster.run_command("local", "isolate", REGIONS[failing_id])
    time.sleep(12)
    cluster.run_command("local", "heal")
    cluster.wait_until_in_sync(90)
    keys = {name: cluster.consume_lines(name, TOPIC, "%k") for name in REGIONS.values()}
    require(all("updated" in each for each in keys.values()), "a final read is incomplete")
    regions = [name for name in keys if "live" not in keys[name]]
    return f"the key 'live' was deleted in regions {regions}" if regions else None


run_scenario(find_violation, "--brokers-per-region", 1)
