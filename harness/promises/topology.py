"""The machines and nodes of one checked cluster, stored in its configuration directory."""

import http.client
import json
import ssl
import time
import urllib.request
from pathlib import Path
from typing import Any, NamedTuple

STRETCHLOG = Path(__file__).resolve().parents[2] / "bin" / "stretchlog"
REGIONS = ["a", "b", "c"]
FIRST_CONTROLLER_ID = 1001


class Node(NamedTuple):
    node_id: int
    role: str
    region: str
    host: str
    peer_port: int
    # A broker's Kafka port or a controller's admin port.
    service_port: int


class Topology:
    def __init__(self, config_directory: str | Path) -> None:
        self.config_directory = Path(config_directory).resolve()
        self.config_file = self.config_directory / "cluster.yaml"
        self._times_file = self.config_directory / "schedule-times"
        settings = json.loads((self.config_directory / "topology.json").read_text())
        self.data_directory = Path(settings["data_directory"])
        self.has_client_security: bool = settings["client_security"]
        self.has_client_cidrs: bool = settings["client_cidrs"]
        self.has_object_storage: bool = settings["object_storage"]
        self.client_hosts: dict[str, str] = {}
        self.nodes: list[Node] = []
        for index, region in enumerate(REGIONS):
            self.client_hosts[region], *hosts = settings["regions"][index].split(",")
            controller_id = FIRST_CONTROLLER_ID + index
            self.nodes.append(Node(controller_id, "controller", region, hosts[0], 9090, 9080))
            for slot in range(settings["brokers_per_region"]):
                node_id = index * settings["brokers_per_region"] + slot + 1
                host = hosts[slot % len(hosts)]
                self.nodes.append(Node(node_id, "broker", region, host, 9100 + slot, 9200 + slot))
        # A supervisor runs all nodes of its region on one machine.
        self.is_supervised = len({node.host for node in self.nodes}) == len(REGIONS)

    def list_nodes(self, region: str = "", role: str = "") -> list[Node]:
        return [
            node for node in self.nodes if region in ("", node.region) and role in ("", node.role)
        ]

    def get_bootstrap_servers(self, region: str = "") -> str:
        brokers = self.list_nodes(region, "broker")
        return ",".join(f"{broker.host}:{broker.service_port}" for broker in brokers)

    def get_node_directory(self, node: Node) -> Path:
        return self.data_directory / f"node-{node.node_id}"

    def describe_node(self, node: Node) -> dict[str, object]:
        return {
            "id": node.node_id,
            "host": node.host,
            "peer_port": node.peer_port,
            "client_port" if node.role == "broker" else "admin_port": node.service_port,
            "data_directory": str(self.get_node_directory(node)),
        }

    def get_secret_file(self, name: str) -> Path:
        return self.config_directory / "tls" / name

    def wait_for_schedule_times(self) -> tuple[int, int]:
        """Returns the Unix times at which the faults start and end, from check_promises.py."""
        while not self._times_file.exists():
            time.sleep(0.1)
        start_s, end_s = map(int, self._times_file.read_text().split())
        return start_s, end_s

    def create_command(self, *arguments: object, config_file: Path | None = None) -> list[str]:
        return list(map(str, [STRETCHLOG, *arguments, "--config", config_file or self.config_file]))

    def call_admin_api(self, region: str, path: str, body: object = None) -> Any:  # noqa: ANN401
        """Sends a POST if there is a `body`, and otherwise a GET. Raises OSError on failure."""
        (controller,) = self.list_nodes(region, "controller")
        token = self.get_secret_file(f"admin-{region}.token").read_text().strip()
        request = urllib.request.Request(
            f"https://{controller.host}:{controller.service_port}/v1/{path}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {token}"},
        )
        context = ssl.create_default_context(cafile=self.get_secret_file("ca.crt"))
        try:
            with urllib.request.urlopen(request, timeout=2, context=context) as response:
                return json.load(response)
        except (http.client.HTTPException, ValueError) as error:
            raise OSError(f"incomplete response to {request.full_url}") from error
