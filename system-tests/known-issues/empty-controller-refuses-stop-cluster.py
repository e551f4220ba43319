"""stop-cluster at an empty controller must stop the cluster, or name a remedy that works.

Two controllers lose their disks and restart on empty directories, so there is no leader, and nodes
keep serving after SIGTERM. --control sends the command to the controller that has its disk.
"""

import shutil
import time
from pathlib import Path

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

LOST_CONTROLLER_IDS = {"b": 1002, "c": 1003}
START_TIME_S = 15


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    require(cluster.produce_lines("a", "events", range(10)), "the writes have failed")
    for region, controller_id in LOST_CONTROLLER_IDS.items():
        cluster.run_command("local", "kill-node", controller_id, "--hold")
        directory = Path(cluster.get_region(region)["controllerDataDir"])
        shutil.rmtree(directory)
        directory.mkdir()
    for controller_id in LOST_CONTROLLER_IDS.values():
        cluster.run_command("local", "start-node", controller_id)
    time.sleep(START_TIME_S)

    options = ["--via", "a" if IS_CONTROL else "b"]
    stop = cluster.run_command("stop-cluster", "--accept-outage", *options, check=False)
    return f"stop-cluster: {stop.stderr.strip()}" if "SIGTERM" in stop.stderr else None


run_scenario(find_violation, "--brokers-per-region=1")
