"""Delays this machine's packets to given addresses, without needing netem in the kernel."""

import fcntl
import os
import select
import struct
import subprocess
import threading
import time
from collections import deque
from collections.abc import Sequence

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2
MAX_PACKET_BYTES = 2**17
FIRST_ROUTING_TABLE = 7100


class PacketDelay:
    """Routes the packets through a TUN device, and returns them to the kernel for forwarding."""

    def __init__(self, index: int, addresses: Sequence[str]) -> None:
        self._device = f"delay{index}"
        self._table = FIRST_ROUTING_TABLE + index
        self._addresses = addresses
        self._delay_s = 0.0
        self._has_device = False

    def set_delay_ms(self, delay_ms: float) -> None:
        was_delayed = self._delay_s > 0
        self._delay_s = max(0, delay_ms / 1000)
        if delay_ms > 0 and not self._has_device:
            self._create_device()
        if was_delayed != (delay_ms > 0):
            run_command(f"ip rule {'del' if was_delayed else 'add'} iif lo table {self._table}")

    def _create_device(self) -> None:
        """The device and its routes disappear when this process exits."""
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", self._device.encode(), flags))
        fcntl.ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
        for setting in ("accept_local=1", "forwarding=1", "rp_filter=0"):
            run_command(f"sysctl -q -w net.ipv4.conf.{self._device}.{setting}")
        run_command(f"ip link set {self._device} mtu 65535 txqueuelen 20000 up")
        for address in self._addresses:
            route = run_command(f"ip route get {address}").split()
            source = route[route.index("src") + 1]
            run_command(
                f"ip route add {address} dev {self._device} src {source} table {self._table}"
            )
        self._has_device = True
        threading.Thread(target=self._forward_packets, args=[descriptor], daemon=True).start()

    def _forward_packets(self, descriptor: int) -> None:
        queue: deque[tuple[float, bytes]] = deque()
        while True:
            timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
            if select.select([descriptor], [], [], timeout_s)[0]:
                packet = os.read(descriptor, MAX_PACKET_BYTES)
                queue.append((time.monotonic() + self._delay_s, packet))
            while queue and queue[0][0] <= time.monotonic():
                os.write(descriptor, queue.popleft()[1])


def run_command(command: str) -> str:
    return subprocess.check_output(command.split(), text=True)
