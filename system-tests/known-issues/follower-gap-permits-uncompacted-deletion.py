"""A leader that missed a compaction must not delete a live key beside a compacted replica with a gap.

The partition has 0.5 MB of live records and retention.bytes=2000000. One follower returns from an
outage, and the other follower's region fails during its backfill. --control waits for that backfill.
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
    returning_id, failing_id = sorted(REGIONS.keys() - {leader_id})
    region = REGIONS[leader_id]
    produce_records(cluster, region, "live:value\n" + f"updated:{'v' * 10_000}\n" * 500)
    cluster.wait_until_in_sync(60)

    # The leader misses a compaction, as in uncompacted-leader-deletes-by-size.
    cluster.run_command("local", "kill-node", leader_id, "--hold")
    cluster.run_command("topic", "alter", TOPIC, "--set=min.compaction.lag.ms=0")
    wait_until(
        lambda: all(
            cluster.consume_lines(REGIONS[node_id], TOPIC, "%k") == ["live", "updated"]
            for node_id in (returning_id, failing_id)
        ),
        60,
        "the compaction of both followers",
    )
    cluster.run_command(
        "topic", "alter", TOPIC, "--set=cleanup.policy=delete", "--set=retention.bytes=2000000"
    )
    cluster.run_command("local", "start-node", leader_id)
    wait_until(lambda: get_leader_id(cluster) == leader_id, 120, "the preferred leader's return")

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
    cluster.run_command("local", "isolate", REGIONS[failing_id])
    time.sleep(12)
    cluster.run_command("local", "heal")
    cluster.wait_until_in_sync(90)
    keys = {name: cluster.consume_lines(name, TOPIC, "%k") for name in REGIONS.values()}
    require(all("new49" in each for each in keys.values()), "a final read is incomplete")
    regions = [name for name in keys if "live" not in keys[name]]
    return f"the key 'live' was deleted in regions {regions}" if regions else None


# The cap stands for a large backlog: it makes the backfill of 0.5 MB take 25 s.
run_scenario(
    find_violation, "--brokers-per-region", 1, "--set", "backfill.max_bytes_per_second=20000"
)
