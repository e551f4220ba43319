"""The conditions on a cluster's links, and the processes that run behind them."""

import itertools
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from pathlib import Path

from layout import REGIONS

REGION_PAIRS = ["ab", "ac", "bc"]
Link = tuple[str, str]
LINKS: list[Link] = list(itertools.permutations(REGIONS, 2))
SYSCTLS = [
    "net.ipv4.tcp_rmem=4096 262144 67108864",
    "net.ipv4.tcp_wmem=4096 262144 67108864",
    "net.ipv4.tcp_slow_start_after_idle=0",
    "net.ipv4.ip_local_port_range=16384 65000",
    "net.ipv4.ip_forward=1",
]


def get_pair(first_region: str, second_region: str) -> str:
    return "".join(sorted(first_region + second_region))


class Links(ABC):
    """After changing a public attribute, call apply_links."""

    def __init__(self, rtt_ms: Sequence[float]) -> None:
        self.base_rtt_ms = dict(zip(REGION_PAIRS, rtt_ms, strict=True))
        self.rtt_ms = dict(self.base_rtt_ms)
        self.loss_percent = 0.0
        # Applies to the packets from and to each host.
        self.loss_percent_by_host: dict[str, float] = {}
        self._cut_links: set[Link] = set()
        self._processes: list[subprocess.Popen[bytes]] = []

    @abstractmethod
    def apply_links(self) -> None:
        """Returns once the current conditions are in force."""

    @abstractmethod
    def wrap_command(self, location: str, command: Sequence[str]) -> list[str]:
        """Returns a command that runs `command` in a region or on a host."""

    def start_process(
        self, location: str, command: Sequence[str], log_file: Path
    ) -> subprocess.Popen[bytes]:
        with log_file.open("ab") as log:
            process = subprocess.Popen(
                self.wrap_command(location, command),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._processes.append(process)
        return process

    def stop(self) -> None:
        """Kills every process from start_process."""
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.wait()

    def cut_links(self, links: Iterable[Link]) -> None:
        self._cut_links.update(links)
        self.apply_links()

    def isolate_region(self, region: str) -> None:
        self.cut_links(link for link in LINKS if region in link)

    def heal_links(self, region: str | None = None) -> None:
        """Heals the links of region, or all links."""
        self._cut_links = {link for link in self._cut_links if region and region not in link}
        self.apply_links()
