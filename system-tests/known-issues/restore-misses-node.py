"""A cluster must serve its backup after a restore that has missed one broker's directory.

--control restores that directory too.
"""

import shutil
import time
from pathlib import Path

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "orders"


def run_in_all_regions(cluster: Cluster, command: str) -> None:
    for name in "abc":
        cluster.run_command("local", command, name, check=False)


def find_violation(cluster: Cluster) -> str | None:
    directories = [Path(cluster.get_region(name)["brokers"][0]["dataDir"]) for name in "abc"]
    directories += [directory.with_name("controller") for directory in directories]
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    require(cluster.produce_lines("a", TOPIC, ["first"], 30), "the first write failed")
    run_in_all_regions(cluster, "kill-region")
    for index, directory in enumerate(directories):
        shutil.copytree(directory, cluster.directory / f"backup-{index}")
    run_in_all_regions(cluster, "start-region")
    time.sleep(15)
    require(cluster.produce_lines("a", TOPIC, ["second"], 30), "the second write failed")

    run_in_all_regions(cluster, "kill-region")
    for index, directory in enumerate(directories):
        if index > 0 or IS_CONTROL:
            shutil.rmtree(directory)
            shutil.copytree(cluster.directory / f"backup-{index}", directory)
    run_in_all_regions(cluster, "start-region")
    time.sleep(30)
    if cluster.produce_lines("b", TOPIC, ["third"], 15):
        return None
    return "two completely restored regions acknowledge no write"


run_scenario(find_violation, "--brokers-per-region", 1)
