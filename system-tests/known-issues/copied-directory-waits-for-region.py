"""With region c lost, a broker whose complete directory was copied must take part in writes.

--control deletes the file `origin` in the copy, which declares it the original.
"""

import shutil
from pathlib import Path

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "orders"
TIMEOUT_S = 40


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    require(cluster.produce_lines("a", TOPIC, ["first"], 30), "the first write failed")
    directory = Path(cluster.get_region("b")["brokers"][0]["dataDir"])
    cluster.run_command("local", "kill-region", "c")
    cluster.run_command("local", "kill-node", 2, "--hold")
    shutil.copytree(directory.rename(cluster.directory / "original"), directory)
    if IS_CONTROL:
        (directory / "origin").unlink()
    cluster.run_command("local", "start-node", 2)
    if cluster.produce_lines("a", TOPIC, ["second"], TIMEOUT_S):
        return None
    return f"regions a and b are up, but acknowledge no write for {TIMEOUT_S} s"


run_scenario(find_violation, "--brokers-per-region", 1)
