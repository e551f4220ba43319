"""Three network namespaces that are joined only by the WAN emulator (wan.c)."""

import itertools
import json
import os
import socket
import subprocess
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

from layout import REGIONS
from workload import HARNESS_DIRECTORY

EMULATOR = HARNESS_DIRECTORY / "build/wan"
START_TIMEOUT_S = 5
MTU = 9000
MIN_QUEUE_BYTES = 262144
SYSCTLS = [
    "net.ipv4.tcp_rmem=4096 262144 67108864",
    "net.ipv4.tcp_wmem=4096 262144 67108864",
    "net.ipv4.tcp_slow_start_after_idle=0",
    "net.ipv4.ip_local_port_range=16384 65000",
    "net.ipv4.ip_forward=1",
]

REGION_PAIRS = ["ab", "ac", "bc"]
Link = tuple[str, str]
LINKS: list[Link] = list(itertools.permutations(REGIONS, 2))


def get_address(region: str, host_number: int = 1) -> str:
    return f"10.201.{REGIONS.index(region) + 1}.{host_number}"


class Network:
    """After changing loss_percent or a rate, call apply_links."""

    def __init__(
        self, directory: Path, rtt_ms: Sequence[float], name_prefix: str = "harness"
    ) -> None:
        self.rtt_ms = dict(zip(REGION_PAIRS, rtt_ms, strict=True))
        self.loss_percent = 0.0
        self.rate_mbit = 0.0
        self.rate_mbit_by_pair: dict[str, float] = {}
        self.emulator_pid = 0
        self._name_prefix = name_prefix
        self._control_path = directory / "wan.socket"
        self._cut_links: set[Link] = set()
        self._namespaces: dict[str, str] = {}
        self._processes: list[subprocess.Popen[bytes]] = []

    def start(self) -> None:
        if os.geteuid() != 0 or not EMULATOR.exists():
            raise OSError(f"the emulated network needs root, and {EMULATOR} from harness/build.sh")
        for region in REGIONS:
            name = f"{self._name_prefix}-{os.getpid()}-{region}"
            subprocess.run(["ip", "netns", "add", name], check=True)
            self._namespaces[region] = name
        # The raised priority keeps packets on schedule when servers and clients use most cores.
        command = ["nice", "-n", "-15", str(EMULATOR), str(self._control_path)]
        self._processes.append(subprocess.Popen([*command, *self._namespaces.values()]))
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
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.wait()
        for name in self._namespaces.values():
            subprocess.run(["ip", "netns", "delete", name], check=False)

    def get_namespace(self, region: str) -> str:
        return self._namespaces[region]

    def wrap_command(self, region: str, command: Sequence[str]) -> list[str]:
        return ["ip", "netns", "exec", self._namespaces[region], *command]

    def start_process(
        self, region: str, command: Sequence[str], log_file: Path
    ) -> subprocess.Popen[bytes]:
        with log_file.open("ab") as log:
            process = subprocess.Popen(
                self.wrap_command(region, command),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._processes.append(process)
        return process

    def read_link_counters(self) -> dict[str, dict[str, int]]:
        counters: dict[str, dict[str, int]] = json.loads(self._send_command("stats"))
        return counters

    def apply_links(self) -> None:
        for source, destination in LINKS:
            pair = "".join(sorted(source + destination))
            rtt_ms = self.rtt_ms[pair]
            rate_mbit = self.rate_mbit_by_pair.get(pair, self.rate_mbit)
            bandwidth_delay_bytes = int(rate_mbit * 125 * rtt_ms)
            is_cut = (source, destination) in self._cut_links
            self._send_command(
                f"set {source} {destination} {int(rtt_ms * 500)} {self.loss_percent}"
                f" {rate_mbit} {max(MIN_QUEUE_BYTES, bandwidth_delay_bytes)} {int(is_cut)}"
            )

    def cut_links(self, links: Iterable[Link]) -> None:
        self._cut_links.update(links)
        self.apply_links()

    def isolate_region(self, region: str) -> None:
        self.cut_links(link for link in LINKS if region in link)

    def heal_links(self, region: str | None = None) -> None:
        """Heals the links of region, or all links."""
        self._cut_links = {link for link in self._cut_links if region and region not in link}
        self.apply_links()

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
