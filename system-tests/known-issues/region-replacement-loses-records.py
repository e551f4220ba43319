"""The runbooks that move region c to a new site, and rebuild it at a third, must lose no record.

The move must also keep every partition in sync in three regions. --control replaces nothing.
It needs the package python3-yaml.
"""

import contextlib
import copy
import json
import os
import re
import subprocess
from typing import Any

import yaml

from lib.acceptance import Cluster, require, wait_until
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
CONTROLLER_ID = 1003
TIMEOUT_S = 180
JVM_ENVIRONMENT = {"STRETCHLOG_JVM_OPTIONS": "-Xmx384m -XX:TieredStopAtLevel=1"}


class Deployment:
    """The stopped local cluster's nodes as plain processes, without supervisors or the emulator."""

    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.stack = stack
        self.config_file = cluster.directory / "cluster" / "cluster.yaml"
        text = re.sub(r" *cross_region_proxy:.*\n", "", self.config_file.read_text())
        self.config: Any = yaml.safe_load(text)
        self.region = self.config["regions"]["c"]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        for region in self.config["regions"].values():
            self.start_node(region["controller"]["id"])
            self.start_node(region["brokers"][0]["id"])

    def start_node(self, node_id: int) -> None:
        # A node reads its file once, so each start gets its own.
        node_file = self.config_file.with_name(f"node-{node_id}.yaml")
        for file in self.config_file, node_file:
            file.write_text(yaml.safe_dump(self.config, sort_keys=False))
        role = "controller" if node_id > 1000 else "broker"
        with self.config_file.with_name("nodes.log").open("a") as log:
            process = subprocess.Popen(
                ["bin/stretchlog", "run", role, "--config", node_file, "--id", str(node_id)],
                stdout=log,
                stderr=log,
                env=os.environ | JVM_ENVIRONMENT,
            )
        self.processes[node_id] = process
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)

    def kill_node(self, node_id: int) -> None:
        self.processes[node_id].kill()
        self.processes[node_id].wait()

    def add_broker(self, broker_id: int) -> None:
        broker = relocate_node(self.region["brokers"][-1]) | {"id": broker_id}
        self.region["brokers"].append(broker)
        self.start_node(broker_id)

    def start_new_controller(self) -> None:
        self.region["controller"] = relocate_node(self.region["controller"])
        self.start_node(CONTROLLER_ID)


def relocate_node(node: dict[str, Any]) -> dict[str, Any]:
    """Returns the node's configuration with the next loopback address and an empty directory."""
    host = re.sub(r"\d+$", lambda match: str(int(match[0]) % 254 + 1), node["host"])
    return copy.deepcopy(node) | {"host": host, "data_directory": node["data_directory"] + "-new"}


def read_status(cluster: Cluster) -> Any:
    result = cluster.run_command("status", "--json", "--via", "a", check=False)
    return json.loads(result.stdout) if result.returncode == 0 else {"brokers": [], "regions": []}


def wait_until_redundant(cluster: Cluster) -> None:
    wait_until(
        lambda: sum(region["canBeLost"] for region in read_status(cluster)["regions"]) == 3,
        TIMEOUT_S,
        "all regions in sync",
    )


def replace_broker(cluster: Cluster, old_id: int, new_id: int) -> int:
    """Returns the highest number of under-replicated partitions during the decommission."""
    counts: list[int] = []

    def has_broker(broker_id: int, field: str, expected: object) -> bool:
        status = read_status(cluster)
        counts.append(status.get("underReplicatedCount", 0))
        return any(
            each["id"] == broker_id and each[field] == expected for each in status["brokers"]
        )

    wait_until(lambda: has_broker(new_id, "isUp", True), TIMEOUT_S, "the new broker")
    cluster.run_command("broker", "decommission", old_id)
    wait_until(lambda: has_broker(old_id, "state", "DECOMMISSIONED"), TIMEOUT_S, "the moves")
    return max(counts)


def move_region(cluster: Cluster, deployment: Deployment) -> int:
    deployment.add_broker(21)
    under_replicated_count = replace_broker(cluster, 3, 21)
    deployment.kill_node(3)
    del deployment.region["brokers"][0]
    cluster.run_command("permit", "acquire", CONTROLLER_ID, "--wipes-disk")
    deployment.kill_node(CONTROLLER_ID)
    deployment.start_new_controller()
    wait_until_redundant(cluster)
    return under_replicated_count


def rebuild_region(cluster: Cluster, deployment: Deployment) -> None:
    deployment.kill_node(21)
    deployment.kill_node(CONTROLLER_ID)
    deployment.start_new_controller()
    deployment.add_broker(22)
    replace_broker(cluster, 21, 22)
    wait_until_redundant(cluster)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    settings = {
        "bootstrap.servers": cluster.get_region("a")["bootstrap"],
        "enable.idempotence": True,
    }
    cluster.run_command("local", "down")
    under_replicated_count = 0
    with contextlib.ExitStack() as stack:
        deployment = Deployment(cluster, stack)
        wait_until_redundant(cluster)
        with run_producers(TOPIC, settings, 0.05) as sent_values:
            if not IS_CONTROL:
                under_replicated_count = move_region(cluster, deployment)
                rebuild_region(cluster, deployment)
        # The new site must serve everything beside one other region.
        deployment.kill_node(2)
        broker = deployment.region["brokers"][-1]
        command = ["kcat", "-b", f"{broker['host']}:{broker['client_port']}", "-Ceq", "-t", TOPIC]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    require(result.returncode == 0, f"kcat failed: {result.stderr}")
    values = result.stdout.splitlines()
    if missing_count := len(sent_values.difference(values)):
        return f"{missing_count} of {len(sent_values)} records are missing"
    if any(anomalies := count_anomalies(sent_values, values)):
        return str(anomalies)
    return (
        f"{under_replicated_count} under-replicated partitions" if under_replicated_count else None
    )


run_scenario(find_violation, "--brokers-per-region", 1, "--no-peer-tls")
