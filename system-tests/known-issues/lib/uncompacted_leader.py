"""Creates a partition whose leader has missed a compaction, and alone exceeds retention.bytes."""

import json

from lib.acceptance import Cluster, require, wait_until

TOPIC = "accounts"
REGIONS = {1: "a", 2: "b", 3: "c"}


def get_leader_id(cluster: Cluster) -> int:
    topic = json.loads(cluster.run_command("topic", "describe", TOPIC, "--json").stdout)
    return int(topic["partitions"][0]["leaderId"])


def produce_records(cluster: Cluster, region: str, text: str) -> None:
    result = cluster.run_kcat(region, "-P", "-t", TOPIC, "-K", ":", text=text)
    require(result.returncode == 0, f"kcat failed: {result.stderr}")


def create_uncompacted_leader(cluster: Cluster) -> tuple[str, list[int]]:
    """Returns the leader's region and the followers' ids."""
    settings = (
        "cleanup.policy=compact",
        "segment.ms=1000",
        "min.compaction.lag.ms=3600000",
        "min.cleanable.dirty.ratio=0",
    )
    options = [f"--set={setting}" for setting in settings]
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1, *options)
    leader_id = get_leader_id(cluster)
    follower_ids = sorted(REGIONS.keys() - {leader_id})
    region = REGIONS[leader_id]
    produce_records(cluster, region, "live:value\n" + f"updated:{'v' * 10_000}\n" * 500)
    cluster.wait_until_in_sync(60)

    cluster.run_command("local", "kill-node", leader_id, "--hold")
    cluster.run_command("topic", "alter", TOPIC, "--set=min.compaction.lag.ms=0")
    wait_until(
        lambda: all(
            cluster.consume_lines(REGIONS[node_id], TOPIC, "%k") == ["live", "updated"]
            for node_id in follower_ids
        ),
        60,
        "the compaction of both followers",
    )
    cluster.run_command(
        "topic", "alter", TOPIC, "--set=cleanup.policy=delete", "--set=retention.bytes=2000000"
    )
    cluster.run_command("local", "start-node", leader_id)
    wait_until(lambda: get_leader_id(cluster) == leader_id, 120, "the preferred leader's return")
    return region, follower_ids
