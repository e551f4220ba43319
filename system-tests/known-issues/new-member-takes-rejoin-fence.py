"""An evicted member must not lower its successor's offset, also if its region gains a member.

Region c is cut off for 14 s while its Java member (consumer protocol) processes a batch. A second
instance starts in region c during the cut, and joins first: the evicted member's process pauses for
5 s at the heal, or with --no-pause races with it. --control starts no second instance.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from lib import slow_batch
from lib.acceptance import Cluster, find_java
from lib.scenario import IS_CONTROL, run_scenario

SOURCE = "system-tests/known-issues/evicted-member-commits-its-positions.d/CopyLoop.java"
PAUSE_S = 0 if "--no-pause" in sys.argv else 5
slow_batch.CUT_S = 14


def create_command(bootstrap: str, name: str, busy_path: Path) -> list[str | Path]:
    options = ["-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", ".build/clients/streams/*"]
    return [find_java(), *options, SOURCE, bootstrap, name, "consumer", busy_path, "plain"]


def find_violation(cluster: Cluster) -> str | None:
    command = create_command(cluster.get_region("c")["bootstrap"], "c2", cluster.directory / "none")
    added_instances = []
    instances_by_region = {}
    run_command, start_instance = cluster.run_command, slow_batch.start_instance

    def start_and_record_instance(
        cluster: Cluster, region: str, create_command: slow_batch.CommandFactory
    ) -> subprocess.Popen[bytes]:
        instances_by_region[region] = start_instance(cluster, region, create_command)
        return instances_by_region[region]

    def run_command_and_add_instance(*arguments: object, **options: object) -> object:
        is_heal = arguments[:2] == ("local", "heal")
        if is_heal and PAUSE_S:
            instances_by_region["c"].send_signal(signal.SIGSTOP)
        result = run_command(*arguments, **options)
        if is_heal:
            time.sleep(PAUSE_S)
            instances_by_region["c"].send_signal(signal.SIGCONT)
        if arguments[:2] == ("local", "isolate") and not IS_CONTROL:
            added_instances.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        return result

    slow_batch.start_instance = start_and_record_instance
    cluster.run_command = run_command_and_add_instance
    try:
        return slow_batch.find_stale_commit(cluster, create_command, is_transactional=False)
    finally:
        for instance in added_instances:
            instance.kill()


run_scenario(find_violation, "--brokers-per-region", 1)
