"""A permit whose requester has died must not block other regions. --control revokes it."""

import json

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    permit = json.loads(cluster.run_command("permit", "acquire", 1001, "--json").stdout)
    if IS_CONTROL:
        cluster.run_command("permit", "revoke", permit["permitId"], "--no-pending-stop")
    restart = cluster.run_command("broker", "restart", 2, "--timeout", "60s", check=False)
    if restart.returncode == 0:
        return None
    if "holds permit" not in restart.stderr:
        raise RuntimeError(restart.stderr)
    return "60 s after its requester exited, an unused permit still blocks another region"


run_scenario(find_violation, "--brokers-per-region", 1)
