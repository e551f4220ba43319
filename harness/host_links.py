"""One machine's share of the conditions on the links of a cluster of separate machines."""

import socket
import subprocess
from collections.abc import Mapping, Sequence

from layout import REGIONS
from links import SYSCTLS, Links, get_pair
from packet_delay import PacketDelay
from packet_filter import PacketFilter, match_hosts


class HostLinks(Links):
    """Drops what this machine receives, and delays what it sends. Needs root.

    rtt_ms are the round trips of the real network, to which only the excess is added.
    """

    def __init__(
        self, region: str, hosts_by_region: Mapping[str, Sequence[str]], rtt_ms: Sequence[float]
    ) -> None:
        super().__init__(rtt_ms)
        self._region = region
        self._remote_addresses = {
            other: sorted({socket.gethostbyname(host) for host in hosts})
            for other, hosts in hosts_by_region.items()
            if other != region
        }
        self._filter = PacketFilter([])
        self._delays = {
            other: PacketDelay(REGIONS.index(other), addresses)
            for other, addresses in self._remote_addresses.items()
        }

    def start(self) -> None:
        subprocess.run(["sysctl", "-q", "-w", *SYSCTLS], check=True)
        self.apply_links()

    def stop(self) -> None:
        super().stop()
        self._filter.set_losses({})
        for delay in self._delays.values():
            delay.set_delay_ms(0)

    def wrap_command(self, location: str, command: Sequence[str]) -> list[str]:
        return list(command)

    def apply_links(self) -> None:
        losses = match_hosts(
            {socket.gethostbyname(host): loss for host, loss in self.loss_percent_by_host.items()}
        )
        for other, addresses in self._remote_addresses.items():
            is_cut = (other, self._region) in self._cut_links
            losses[f"ip saddr {{ {', '.join(addresses)} }}"] = 100 if is_cut else self.loss_percent
            pair = get_pair(other, self._region)
            self._delays[other].set_delay_ms((self.rtt_ms[pair] - self.base_rtt_ms[pair]) / 2)
        self._filter.set_losses(losses)
