"""The first transaction of a group that has committed without one must not duplicate its input.

As evicted-member-commits-its-positions, but only the batch whose processing spans the cut gets a
transaction. That names no offsets. --control uses the classic protocol.
"""

from pathlib import Path

from lib.acceptance import find_java
from lib.scenario import IS_CONTROL, run_scenario
from lib.slow_batch import find_stale_commit

SOURCE = Path(__file__).resolve().parent / "evicted-member-commits-its-positions.d/CopyLoop.java"


def create_command(bootstrap: str, region: str, busy_path: Path) -> list[str | Path]:
    options = ["-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", ".build/clients/streams/*"]
    protocol = "classic" if IS_CONTROL else "consumer"
    return [find_java(), *options, SOURCE, bootstrap, region, protocol, busy_path, "mixed"]


run_scenario(lambda cluster: find_stale_commit(cluster, create_command), "--brokers-per-region", 1)
