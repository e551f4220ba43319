"""`recover-controllers` must keep a topic that was created after a restore of the whole cluster.

The restore misses broker 1, whose metadata has a higher version, and which starts only for the
recovery. --control restores its directory too.
"""

import re
import shutil
from pathlib import Path

from lib.acceptance import Cluster, wait_until
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "payments"
CONTROLLER_IDS = (1001, 1002, 1003)
MISSED_BROKER_ID = 1


def restore_cluster(cluster: Cluster) -> None:
    directories = {}
    for name, controller_id in zip("abc", CONTROLLER_IDS, strict=True):
        broker = cluster.get_region(name)["brokers"][0]
        directories[broker["id"]] = Path(broker["dataDir"])
        directories[controller_id] = Path(broker["dataDir"]).with_name("controller")
        cluster.run_command("local", "kill-region", name)
    for node_id, directory in directories.items():
        shutil.copytree(directory, cluster.directory / f"backup-{node_id}")
    for name in "abc":
        cluster.run_command("local", "start-region", name, check=False)
    cluster.wait_until_in_sync(90)
    connection = Connection(cluster.get_region("a")["bootstrap"])
    for index in range(60):
        connection.create_topic(f"abandoned-{index}")
    for node_id in directories:
        cluster.run_command("local", "kill-node", node_id, "--hold")
    for node_id, directory in directories.items():
        if node_id != MISSED_BROKER_ID or IS_CONTROL:
            shutil.rmtree(directory)
            shutil.copytree(cluster.directory / f"backup-{node_id}", directory)
    for node_id in sorted(directories.keys() - {MISSED_BROKER_ID}, reverse=True):
        cluster.run_command("local", "start-node", node_id, check=False)


def retry_command(cluster: Cluster, *arguments: object) -> None:
    wait_until(
        lambda: cluster.run_command(*arguments, check=False).returncode == 0, 90, str(arguments)
    )


def read_plan(cluster: Cluster) -> str:
    result = cluster.run_command("recover-controllers", check=False)
    return result.stdout + result.stderr


def find_violation(cluster: Cluster) -> str | None:
    restore_cluster(cluster)
    retry_command(cluster, "topic", "create", TOPIC, "--partitions", 1)
    for node_id in CONTROLLER_IDS:
        cluster.run_command("local", "kill-node", node_id, "--hold")
    for node_id in CONTROLLER_IDS:
        cluster.run_command("local", "wipe-disk", node_id, check=False)
    for node_id in (*CONTROLLER_IDS, MISSED_BROKER_ID):
        cluster.run_command("local", "start-node", node_id, check=False)
    wait_until(
        lambda: re.search("All brokers are reachable|another history", read_plan(cluster)),
        90,
        "a plan with all brokers, or its refusal",
    )
    if "another history" in read_plan(cluster):
        cluster.run_command("local", "kill-node", MISSED_BROKER_ID, "--hold")
        retry_command(cluster, "recover-controllers")
    print(cluster.run_command("recover-controllers", "--accept-data-loss").stdout)
    retry_command(cluster, "topic", "create", "recovered", "--partitions", 1)
    if TOPIC in cluster.run_command("topic", "list").stdout:
        return None
    return f"all brokers were reachable, and the recovery deleted the topic {TOPIC}"


run_scenario(find_violation, "--brokers-per-region", 1)
