"""A restored copy of a cluster must not join the running original while one of its regions is down.

0.1.0 (system-tests/build-previous-release) has created the cluster, and runs the copy, which has its
own addresses and only region c so far. --control runs the copy on this release.
"""

import os
import re
import shutil
import subprocess
import time
from pathlib import Path
from unittest.mock import patch

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "orders"
OLD_LIB = Path(".build/release-0.1.0/lib").resolve()
OLD_ENVIRONMENT = {"STRETCHLOG_LIB": str(OLD_LIB)}
DRILL_ENVIRONMENT = {} if IS_CONTROL else OLD_ENVIRONMENT
CREATION_PATCH = patch.dict(os.environ, OLD_ENVIRONMENT)


def copy_cluster(cluster: Cluster) -> Cluster:
    host = cluster.get_region("a")["bootstrap"].split(":")[0]
    drill_host = re.sub(r"\d+$", lambda match: str(int(match[0]) % 254 + 1), host)
    drill = Cluster(cluster.directory / "drill")
    shutil.copytree(cluster.directory / "cluster", drill.directory / "cluster")
    for name in ("cluster.yaml", "wan.json"):
        path = drill.directory / "cluster" / name
        text = path.read_text().replace(host, drill_host)
        path.write_text(text.replace(str(cluster.directory), str(drill.directory)))
    if IS_CONTROL:
        config = drill.directory / "cluster/cluster.yaml"
        command = ["bin/stretchlog", "restore", "--new-cluster", f"--config={config}"]
        subprocess.run(command, check=True)
    return drill


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    require(cluster.produce_lines("a", TOPIC, ["first"], 30), "the first write failed")
    cluster.run_command("local", "down")
    CREATION_PATCH.stop()
    drill = copy_cluster(cluster)
    try:
        # Only `up` starts the WAN emulator, so region c is restored again after it.
        with patch.dict(os.environ, DRILL_ENVIRONMENT):
            drill.run_command("local", "up")
        for name in "abc":
            drill.run_command("local", "kill-region", name)
        for name in ("c/broker-3", "c/controller"):
            shutil.rmtree(drill.directory / "cluster" / name)
            shutil.copytree(
                cluster.directory / "cluster" / name, drill.directory / "cluster" / name
            )
        cluster.run_command("local", "up")
        require(cluster.produce_lines("a", TOPIC, ["second"], 30), "the second write failed")
        cluster.run_command("local", "kill-region", "c")
        with patch.dict(os.environ, DRILL_ENVIRONMENT):
            drill.run_command("local", "start-region", "c", check=False)
        time.sleep(40)
        drill.produce_lines("c", TOPIC, ["drill"], 20)
    finally:
        drill.run_command("local", "down", "--kill", check=False)
    lines = cluster.consume_lines("a", TOPIC)
    return None if lines == ["first", "second"] else f"the original cluster's log holds {lines}"


CREATION_PATCH.start()
run_scenario(find_violation, "--brokers-per-region", 1)
