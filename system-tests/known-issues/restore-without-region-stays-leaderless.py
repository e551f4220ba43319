"""The runbook's restore without a lost broker must give leaders if its whole region is lost.

docs/runbooks.md, Restore: "Start a lost broker on an empty directory. If that is impossible, stop
the other two and delete the file origin in their directories." The script deletes that file for
the two brokers, and for the two controllers only if that paragraph names controllers, or with
--control.
"""

import shutil
import time
from pathlib import Path

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

SURVIVING_REGIONS = ("b", "c")
RECORD_COUNT = 100
LEADER_TIMEOUT_S = 90


def replace_with_copy(directory: Path) -> None:
    original = directory.rename(directory.with_suffix(".original"))
    shutil.copytree(original, directory)


def does_runbook_name_controllers() -> bool:
    paragraphs = Path("docs/runbooks.md").read_text().split("\n\n")
    return any("`origin`" in paragraph and "controller" in paragraph for paragraph in paragraphs)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    require(cluster.produce_lines("a", "events", range(RECORD_COUNT)), "the writes have failed")
    regions = [cluster.get_region(name) for name in SURVIVING_REGIONS]
    broker_directories = [Path(region["brokers"][0]["dataDir"]) for region in regions]
    controller_directories = [Path(region["controllerDataDir"]) for region in regions]
    cluster.run_command("stop-cluster", "--accept-outage")
    for directory in broker_directories + controller_directories:
        replace_with_copy(directory)
    includes_controllers = IS_CONTROL or does_runbook_name_controllers()
    for directory in broker_directories + (controller_directories if includes_controllers else []):
        (directory / "origin").unlink()
    for name in SURVIVING_REGIONS:
        cluster.run_command("local", "start-region", name)

    deadline_s = time.time() + LEADER_TIMEOUT_S
    while time.time() < deadline_s:
        if cluster.produce_lines("b", "events", ["after the restore"], timeout_s=10):
            count = len(set(cluster.consume_lines("b", "events")))
            return None if count == RECORD_COUNT + 1 else f"region b serves {count} records"
    return f"regions b and c have accepted no write for {LEADER_TIMEOUT_S} s"


run_scenario(find_violation, "--brokers-per-region=1")
