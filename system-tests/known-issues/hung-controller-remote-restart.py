"""'broker restart --controller URL' must restart a hung controller. --control names the cluster by its directory."""

import subprocess

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    directory = cluster.directory / "cluster"
    url = cluster.get_region("b")["controllerUrl"]
    remote_options = ["--controller", url, "--token-file", directory / "tls/admin-b.token"]
    cluster.run_command("local", "pause-node", 1001)
    restart = subprocess.run(
        ["bin/stretchlog", "broker", "restart", "1001", "--timeout", "60s"]
        + (["--dir", directory] if IS_CONTROL else remote_options),
        capture_output=True,
        text=True,
        check=False,
    )
    if restart.returncode == 0:
        return None
    if "waiting for the supervisor" not in restart.stderr:
        raise RuntimeError(restart.stderr)
    return "the restart of a hung controller waited 60 s for its supervisor"


run_scenario(find_violation, "--brokers-per-region", 1)
