"""A grant whose requester has read it and died must not block other regions. --control withdraws it."""

import json
import urllib.request
from typing import Any

from lib.acceptance import Cluster, wait_until
from lib.permits import find_blocked_restart
from lib.scenario import IS_CONTROL, run_scenario


def call_admin_api(cluster: Cluster, path: str, body: object = None) -> Any:
    token = next(cluster.directory.rglob("admin-a.token")).read_text().strip()
    request = urllib.request.Request(
        cluster.get_region("a")["controllerUrl"] + path,
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {token}"},
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=20) as response:
        return json.load(response)


def find_violation(cluster: Cluster) -> str | None:
    permit_id = call_admin_api(cluster, "/v1/permits", {"nodeId": 1001})["permitId"]
    wait_until(
        lambda: call_admin_api(cluster, f"/v1/permits/{permit_id}")["state"] == "GRANTED",
        30,
        "the grant",
    )
    if IS_CONTROL:
        cluster.run_command("permit", "withdraw", permit_id)
    return find_blocked_restart(cluster)


run_scenario(find_violation, "--brokers-per-region", 1)
