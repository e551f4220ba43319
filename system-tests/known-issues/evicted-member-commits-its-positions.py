"""An evicted member of the consumer protocol must not commit what its successor has processed.

Region c is cut off for 8 s while its member processes a batch for 20 s. --control uses the classic
protocol. The loop commits the positions of consumer.assignment(), which is empty after the eviction.
"""

import sys
from pathlib import Path

from lib.acceptance import find_java
from lib.scenario import IS_CONTROL, run_scenario
from lib.slow_batch import find_stale_commit

IS_PLAIN = "--plain" in sys.argv


def create_command(bootstrap: str, region: str, busy_path: Path) -> list[str | Path]:
    source = Path(__file__).resolve().with_suffix(".d") / "CopyLoop.java"
    options = ["-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", ".build/clients/streams/*"]
    protocol = "classic" if IS_CONTROL else "consumer"
    mode = "plain" if IS_PLAIN else "transactional"
    return [find_java(), *options, source, bootstrap, region, protocol, busy_path, mode]


run_scenario(
    lambda cluster: find_stale_commit(cluster, create_command, not IS_PLAIN),
    "--brokers-per-region",
    1,
)
