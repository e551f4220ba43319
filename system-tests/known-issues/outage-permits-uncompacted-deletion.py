"""A region's outage must not make retention by size delete a live key of a formerly compacted topic.

The partition has 10 KB of live records and retention.bytes=2000000. Its leader has missed a
compaction. A follower replaces its disk and copies the leader's log, and the region of the only
compacted replica is then cut off for 12 s. --control leaves that outage out.
"""

import json
import time

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "accounts"
REGIONS = {1: "a", 2: "b", 3: "c"}


def get_leader_id(cluster: Cluster) -> int:
    topic = json.loads(cluster.run_command("topic", "describe", TOPIC, "--json").stdout)
    return int(topic["partitions"][0]["leaderId"])


def produce_records(cluster: Cluster, region: str, text: str) -> None:
    result = cluster.run_kcat(region, "-P", "-t", TOPIC, "-K", ":", text=text)
    require(result.returncode == 0, f"kcat failed: {result.stderr}")


def find_violation(cluster: Cluster) -> str | None:
    settings = (
        "cleanup.policy=compact",
        "segment.ms=1000",
        "min.compaction.lag.ms=3600000",
        "min.cleanable.dirty.ratio=0",
    )
    options = [f"--set={setting}" for setting in settings]
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1, *options)
    cluster.run_command("topic", "create", "traffic", "--partitions", 1)
    leader_id = get_leader_id(cluster)
    wiped_id, failing_id = sorted(REGIONS.keys() - {leader_id})
    region = REGIONS[leader_id]
    produce_records(cluster, region, "live:value\n" + f"updated:{'v' * 10_000}\n" * 500)
    cluster.wait_until_in_sync(60)

    # The leader misses a compaction, as in uncompacted-leader-deletes-by-size.
    cluster.run_command("local", "kill-node", leader_id, "--hold")
    cluster.run_command("topic", "alter", TOPIC, "--set=min.compaction.lag.ms=0")
    wait_until(
        lambda: all(
            cluster.consume_lines(REGIONS[node_id], TOPIC, "%k") == ["live", "updated"]
            for node_id in (wiped_id, failing_id)
        ),
        60,
        "the compaction of both followers",
    )
    cluster.run_command(
        "topic", "alter", TOPIC, "--set=cleanup.policy=delete", "--set=retention.bytes=2000000"
    )
    cluster.run_command("local", "start-node", leader_id)
    wait_until(lambda: get_leader_id(cluster) == leader_id, 120, "the preferred leader's return")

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
