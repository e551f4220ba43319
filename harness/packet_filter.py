"""Drops packets with nftables."""

import subprocess
from collections.abc import Mapping, Sequence

TABLE = "ip stretchlog_harness"


class PacketFilter:
    """Drops packets on arrival: a drop at the sender would return an error to its TCP stack."""

    def __init__(self, command_prefix: Sequence[str]) -> None:
        self._command = [*command_prefix, "nft", "-f", "-"]
        self._rules: list[str] = []

    def set_losses(self, percent_by_match: Mapping[str, float]) -> None:
        """Atomically replaces all rules. A match is an expression such as `ip saddr ADDRESS`."""
        rules = [
            f"iif != lo {match} numgen random mod 10000 <= {round(percent * 100) - 1} drop"
            for match, percent in percent_by_match.items()
            if round(percent * 100) > 0
        ]
        if rules == self._rules:
            return
        lines = [f"add table {TABLE}", f"delete table {TABLE}"]
        if rules:
            lines += [
                f"add table {TABLE}",
                f"add chain {TABLE} losses {{ type filter hook prerouting priority raw; }}",
                *(f"add rule {TABLE} losses {rule}" for rule in rules),
            ]
        subprocess.run(self._command, input="\n".join(lines), text=True, check=True)
        self._rules = rules


def match_hosts(percent_by_address: Mapping[str, float]) -> dict[str, float]:
    """Returns the matches of the packets from and to each address."""
    return {
        f"ip {field} {address}": percent
        for address, percent in percent_by_address.items()
        for field in ("saddr", "daddr")
    }
