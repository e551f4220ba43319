"""The copies that a single-copy recovery abandoned must acknowledge no write.

Their brokers are paused, and resume while no controller runs and the survivor's region is cut off.
--control kills and starts them instead.
"""

import json
import re
import subprocess
import time

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "orders"
CONTROLLER_IDS = (1001, 1002, 1003)
STOP_ARGUMENTS = ["kill-node", "--hold"] if IS_CONTROL else ["pause-node"]
RETURN_COMMAND = "start-node" if IS_CONTROL else "resume-node"


def list_replica_ids(cluster: Cluster, field: str) -> list[int]:
    topic = json.loads(cluster.run_command("topic", "describe", TOPIC, "--json").stdout)
    return sorted(topic["partitions"][0][field])


def produce_record(address: str, value: str) -> bool:
    command = ["kcat", "-b", address, "-P", "-t", TOPIC, "-X", "message.timeout.ms=3000"]
    result = subprocess.run(command, input=value + "\n", text=True, capture_output=True)
    return result.returncode == 0


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    require(cluster.produce_lines("a", TOPIC, ["first"], 60), "produce failed")
    cluster.wait_until_in_sync(60)
    replica_ids = list_replica_ids(cluster, "replicaIds")
    survivor, *abandoned = (
        next(
            broker for broker in cluster.get_region(name)["brokers"] if broker["id"] in replica_ids
        )
        for name in "abc"
    )
    for broker in abandoned:
        cluster.run_command("local", *STOP_ARGUMENTS, broker["id"])
    time.sleep(10)
    recover = ("recover-from-single-copy", "--survivor", survivor["id"], "--topic", TOPIC)
    plan = cluster.run_command(*recover).stdout
    plan_id = re.findall(r"--accept-data-loss (\w+) to execute", plan)[0]
    cluster.run_command(*recover, "--accept-data-loss", plan_id)
    wait_until(
        lambda: len(list_replica_ids(cluster, "inSyncReplicaIds")) == 3, 60, "three copies in sync"
    )

    for node_id in CONTROLLER_IDS:
        cluster.run_command("local", "kill-node", node_id, "--hold")
    cluster.run_command("local", "isolate", "a")
    for broker in abandoned:
        cluster.run_command("local", RETURN_COMMAND, broker["id"], check=False)
    acknowledged = set()
    deadline = time.time() + 40
    while time.time() < deadline:
        value = f"returned-{time.time_ns()}"
        if produce_record(abandoned[0]["address"], value):
            acknowledged.add(value)
        time.sleep(1)
    cluster.run_command("local", "heal")
    for node_id in CONTROLLER_IDS:
        cluster.run_command("local", "start-node", node_id, check=False)
    time.sleep(15)
    cluster.wait_until_in_sync(90)
    stored = set(cluster.consume_lines("a", TOPIC))
    require("first" in stored, "the consumer has read nothing")
    if lost := acknowledged - stored:
        return f"{len(lost)} of {len(acknowledged)} acknowledged records are lost"
    return None


run_scenario(find_violation, "--brokers-per-region", 2)
