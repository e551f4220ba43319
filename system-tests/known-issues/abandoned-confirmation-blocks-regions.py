"""A confirmed permit whose requester has died must not block other regions. --control revokes it."""

import json

from lib.acceptance import Cluster
from lib.permits import find_blocked_restart
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    permit = json.loads(cluster.run_command("permit", "acquire", 1001, "--json").stdout)
    if IS_CONTROL:
        cluster.run_command("permit", "revoke", permit["permitId"], "--no-pending-stop")
    return find_blocked_restart(cluster)


run_scenario(find_violation, "--brokers-per-region", 1)
