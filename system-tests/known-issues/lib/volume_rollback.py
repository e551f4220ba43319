"""Rolls region c back while region a is down and b lags.

With keeps_inodes, `origin` still matches its marker, as after a snapshot of the volume.
"""

import shutil
import time
from pathlib import Path

from lib.acceptance import Cluster, require

TOPIC = "orders"
ORIGIN_NAMES = ("origin", "origin.marker")


def produce_line(cluster: Cluster, region: str, line: str, timeout_s: float) -> bool:
    """Retries, because kcat exits at once while its broker does not listen."""
    deadline_s = time.time() + timeout_s
    while time.time() < deadline_s:
        if cluster.produce_lines(region, TOPIC, [line], 5):
            return True
        time.sleep(0.5)
    return False


def roll_back_directory(directory: Path, backup: Path, keeps_inodes: bool) -> None:
    replaced = directory.rename(backup.with_suffix(".replaced"))
    shutil.copytree(backup, directory)
    if keeps_inodes:
        for name in ORIGIN_NAMES:
            (replaced / name).replace(directory / name)


def find_violation(cluster: Cluster, keeps_inodes: bool, includes_supervisor: bool) -> str | None:
    broker_directory = Path(cluster.get_region("c")["brokers"][0]["dataDir"])
    directories = [broker_directory, broker_directory.with_name("controller")]
    supervisor_directory = broker_directory.with_name("supervisor")
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    require(cluster.produce_lines("a", TOPIC, ["first"], 30), "the first write failed")
    cluster.run_command("local", "kill-region", "b")
    cluster.run_command("local", "kill-region", "c")
    for directory in [*directories, supervisor_directory]:
        shutil.copytree(directory, cluster.directory / directory.name)
    cluster.run_command("local", "start-region", "c")
    require(produce_line(cluster, "a", "old", 60), "regions a and c do not write")
    cluster.run_command("local", "kill-region", "a")
    cluster.run_command("local", "kill-region", "c")
    for directory in directories:
        roll_back_directory(directory, cluster.directory / directory.name, keeps_inodes)
    if includes_supervisor:
        roll_back_directory(supervisor_directory, cluster.directory / "supervisor", False)
    for name in "cb":
        cluster.run_command("local", "start-region", name, check=False)
    if not produce_line(cluster, "b", "new", 40):
        cluster.run_command("local", "start-region", "a", check=False)
        require(produce_line(cluster, "b", "new", 90), "regions a and b do not write")
    lines = cluster.consume_lines("b", TOPIC)
    return None if "old" in lines else f"record 'old' was acknowledged, but the log holds {lines}"
