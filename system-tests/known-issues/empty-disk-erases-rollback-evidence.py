"""A start on an empty volume must not erase the supervisor's evidence against an older snapshot.

Regions a and b are down. Region c starts on empty volumes, and then on snapshots of its previous
volumes. The supervisor's directory stays intact. --control omits the empty volumes.
"""

import shutil
from pathlib import Path

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario
from lib.volume_rollback import TOPIC, produce_line, roll_back_directory


def start_on_empty_volumes(cluster: Cluster, directories: list[Path]) -> None:
    """Starts and kills region c without its directories, and then moves them back."""
    for directory in directories:
        directory.rename(cluster.directory / f"{directory.name}.detached")
    cluster.run_command("local", "start-region", "c", check=False)
    for directory in directories:
        wait_until((directory / "origin").exists, 60, f"{directory} is initialized")
    cluster.run_command("local", "kill-region", "c")
    for directory in directories:
        shutil.rmtree(directory)
        (cluster.directory / f"{directory.name}.detached").rename(directory)


def find_violation(cluster: Cluster) -> str | None:
    broker_directory = Path(cluster.get_region("c")["brokers"][0]["dataDir"])
    directories = [broker_directory, broker_directory.with_name("controller")]
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    require(cluster.produce_lines("a", TOPIC, ["first"], 30), "the first write failed")
    cluster.run_command("local", "kill-region", "b")
    cluster.run_command("local", "kill-region", "c")
    for directory in directories:
        shutil.copytree(directory, cluster.directory / directory.name)
    cluster.run_command("local", "start-region", "c")
    require(produce_line(cluster, "a", "old", 60), "regions a and c do not write")
    cluster.run_command("local", "kill-region", "a")
    cluster.run_command("local", "kill-region", "c")
    if not IS_CONTROL:
        start_on_empty_volumes(cluster, directories)
    for directory in directories:
        roll_back_directory(directory, cluster.directory / directory.name, keeps_inodes=True)
    for name in "cb":
        cluster.run_command("local", "start-region", name, check=False)
    if not produce_line(cluster, "b", "new", 40):
        cluster.run_command("local", "start-region", "a", check=False)
        require(produce_line(cluster, "b", "new", 90), "regions a and b do not write")
    lines = cluster.consume_lines("b", TOPIC)
    require("new" in lines, f"the consumer read only {lines}")
    return None if "old" in lines else f"record 'old' was acknowledged, but the log holds {lines}"


run_scenario(find_violation, "--brokers-per-region", 1)
