"""A client of a controller's admin API."""

import json
import urllib.error
import urllib.request
from typing import Any

from lib.acceptance import Cluster

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class AdminApi:
    def __init__(self, cluster: Cluster) -> None:
        self.regions = json.loads(cluster.run_command("local", "info").stdout)["regions"]
        self.tokens = {
            name: (cluster.directory / f"cluster/tls/admin-{name}.token").read_text().strip()
            for name in self.regions
        }

    def send_request(self, region: str, method: str, path: str, body: object = None) -> Any:
        """Returns the response's JSON body, which has the key "error" after a refusal."""
        request = urllib.request.Request(
            self.regions[region]["controllerUrl"] + "/v1" + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer " + self.tokens[region]},
            method=method,
        )
        try:
            with OPENER.open(request, timeout=15) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            return json.load(error)
