"""A `supervisor upgrade` that times out at a dead broker must leave no permit behind.

The broker's volume has failed, so it exits at each start. --control omits the upgrade.
"""

import os
import signal
import time
from pathlib import Path

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    broker = cluster.get_region("a")["brokers"][0]
    arguments = Path(f"/proc/{broker['pid']}/cmdline").read_text().split("\0")
    lib_directory = Path(arguments[arguments.index("-cp") + 1]).parent
    os.kill(broker["pid"], signal.SIGSTOP)
    Path(broker["dataDir"]).rename(cluster.directory / "volume")
    Path(broker["dataDir"]).touch()
    os.kill(broker["pid"], signal.SIGKILL)
    time.sleep(5)
    if not IS_CONTROL:
        options = ("--region", "a", "--lib", lib_directory, "--timeout", "15s")
        print(cluster.run_command("supervisor", "upgrade", *options, check=False).stderr[-200:])
    restart = cluster.run_command("broker", "restart", 1002, "--timeout", "40s", check=False)
    if restart.returncode == 0:
        return None
    return f"region b cannot restart its controller: {restart.stderr.splitlines()[-1]}"


run_scenario(find_violation, "--brokers-per-region", 2)
