"""Three network namespaces that are joined only by the WAN emulator (wan.c)."""

import json
import os
import socket
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from layout import REGIONS
from links import LINKS, SYSCTLS, Links, get_pair
from packet_filter import PacketFilter, match_hosts
from workload import HARNESS_DIRECTORY

EMULATOR = HARNESS_DIRECTORY / "build/wan"
START_TIMEOUT_S = 5
MTU = 9000
MIN_QUEUE_BYTES = 262144


def get_address(region: str, host_number: int = 1) -> str:
    return f"10.201.{REGIONS.index(region) + 1}.{host_number}"


def run_ip(namespace: str, arguments: str) -> None:
    subprocess.run(["ip", "-netns", namespace, *arguments.split()], check=True)


class Network(Links):
    def __init__(
        self, directory: Path, rtt_ms: Sequence[float], name_prefix: str = "harness"
    ) -> None:
        super().__init__(rtt_ms)
        self.rate_mbit = 0.0
        self.rate_mbit_by_pair: dict[str, float] = {}
        self.emulator_pid = 0
        self._name_prefix = name_prefix
        self._directory_descriptor = os.open(directory, os.O_PATH)
        # The path of a socket has at most 107 bytes.
        self._control_path = Path(f"/proc/{os.getpid()}/fd/{self._directory_descriptor}/wan.socket")
        # By region and by host.
        self._namespaces: dict[str, str] = {}
        self._filters_by_host: dict[str, PacketFilter] = {}

    def start(self) -> None:
        if os.geteuid() != 0 or not EMULATOR.exists():
            raise OSError(f"the emulated network needs root, and {EMULATOR} from harness/build.sh")
        for region in REGIONS:
            name = f"{self._name_prefix}-{os.getpid()}-{region}"
            subprocess.run(["ip", "netns", "add", name], check=True)
            self._namespaces[region] = self._namespaces[get_address(region)] = name
        # The raised priority keeps packets on schedule when servers and clients use most cores.
        command = ["nice", "-n", "-15", str(EMULATOR), str(self._control_path)]
        self._processes.append(subprocess.Popen([*command, *map(self.get_namespace, REGIONS)]))
        self.emulator_pid = self._processes[-1].pid
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while not self._control_path.exists():
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"no {self._control_path} after {START_TIMEOUT_S} s")
            time.sleep(0.05)
        for region in REGIONS:
            self._configure_namespace(region)
        self.apply_links()

    def stop(self) -> None:
        """Kills every process from start_process, and deletes the namespaces."""
        super().stop()
        for name in set(self._namespaces.values()):
            subprocess.run(["ip", "netns", "delete", name], check=False)
        os.close(self._directory_descriptor)

    def add_host(self, region: str, host: str) -> None:
        """Gives host a namespace of its own, which loss_percent_by_host needs."""
        device = f"host{len(self._filters_by_host)}"
        self._namespaces[host] = f"{self._namespaces[region]}-{device}"
        self.create_host_namespace(self._namespaces[host], region, host, device)
        subprocess.run(self.wrap_command(host, ["sysctl", "-q", "-w", *SYSCTLS]), check=True)
        self._filters_by_host[host] = PacketFilter(self.wrap_command(region, []))

    def create_host_namespace(self, namespace: str, region: str, host: str, device: str) -> None:
        """The region's namespace is the host's router, and reaches it through device."""
        subprocess.run(["ip", "netns", "add", namespace], check=True)
        router = get_address(region)
        for arguments in (
            f"link add {device} mtu {MTU} type veth peer eth0 mtu {MTU} netns {namespace}",
            f"address add {router} peer {host} dev {device}",
            f"link set {device} up",
            f"route replace {host} dev {device} congctl cubic",
        ):
            run_ip(self._namespaces[region], arguments)
        for arguments in (
            "link set lo up",
            f"address add {host} peer {router} dev eth0",
            "link set eth0 up",
            f"route replace {router} dev eth0 congctl cubic",
            f"route add 10.201.0.0/16 via {router} congctl cubic",
        ):
            run_ip(namespace, arguments)

    def get_namespace(self, region: str) -> str:
        return self._namespaces[region]

    def wrap_command(self, location: str, command: Sequence[str]) -> list[str]:
        return ["ip", "netns", "exec", self._namespaces[location], *command]

    def read_link_counters(self) -> dict[str, dict[str, int]]:
        counters: dict[str, dict[str, int]] = json.loads(self._send_command("stats"))
        return counters

    def apply_links(self) -> None:
        for source, destination in LINKS:
            pair = get_pair(source, destination)
            rtt_ms = self.rtt_ms[pair]
            rate_mbit = self.rate_mbit_by_pair.get(pair, self.rate_mbit)
            bandwidth_delay_bytes = int(rate_mbit * 125 * rtt_ms)
            is_cut = (source, destination) in self._cut_links
            self._send_command(
                f"set {source} {destination} {int(rtt_ms * 500)} {self.loss_percent}"
                f" {rate_mbit} {max(MIN_QUEUE_BYTES, bandwidth_delay_bytes)} {int(is_cut)}"
            )
        for host, packet_filter in self._filters_by_host.items():
            packet_filter.set_losses(match_hosts({host: self.loss_percent_by_host.get(host, 0)}))

    def _configure_namespace(self, region: str) -> None:
        address = get_address(region)
        for arguments in (
            "link set lo up",
            f"address add {address}/24 dev wan0",
            f"link set wan0 mtu {MTU} txqueuelen 20000 up",
            "route add 10.201.0.0/16 dev wan0 congctl cubic",
            f"route replace local {address} dev wan0 table local congctl cubic",
        ):
            subprocess.run(self.wrap_command(region, ["ip", *arguments.split()]), check=True)
        subprocess.run(self.wrap_command(region, ["sysctl", "-q", "-w", *SYSCTLS]), check=True)

    def _send_command(self, command: str) -> str:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(self._control_path))
            connection.sendall(command.encode())
            response = connection.makefile().read()
        if response.startswith("error"):
            raise ValueError(response)
        return response
