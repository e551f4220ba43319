"""A machine of the promise check, made of network, mount and PID namespaces and a loop device."""

import fcntl
import os
import signal
import struct
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from network import Network, get_address, run_ip

DISK_BYTES = 8 * 2**30
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
# Without CAP_SYS_TIME, no process can set the clock that all namespaces share.
ISOLATION_COMMAND = [
    *"setpriv --bounding-set=-sys_time --pdeathsig=KILL".split(),
    *"unshare --mount --pid --fork --kill-child --mount-proc".split(),
]
# libfaketime names its shared memory by pid. The shell stays PID 1, so that it reaps orphans.
INIT_SCRIPT = 'mount -t tmpfs tmpfs /dev/shm && "$@"; exit'
MOUNT_SCRIPT = 'mount -o loop,discard "$0" "$1" && shift && exec "$@"'


def create_disk_image(path: Path) -> None:
    with path.open("xb") as file:
        file.truncate(DISK_BYTES)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", path], check=True)


class EmulatedMachine:
    """Index 0 is a region's client machine, which has no disk."""

    def __init__(self, network: Network, region: str, index: int, directory: Path) -> None:
        self.region = region
        self.is_server = index > 0
        self.host = get_address(region, host_number=10 + index)
        self.output_directory = directory / "output" / f"{region}{index}"
        self.output_directory.mkdir(parents=True)
        self._network = network
        self._router_namespace = network.get_namespace(region)
        self._namespace = f"{self._router_namespace}{index}"
        self._router_device = f"machine{index}"
        self._disk_file = directory / f"{region}{index}.ext4"
        self._data_directory = directory / "data"
        self._processes: list[subprocess.Popen[bytes]] = []

    def boot_machine(self, command: Sequence[object]) -> None:
        """Only `command` and its children see the disk."""
        self._network.create_host_namespace(
            self._namespace, self.region, self.host, self._router_device
        )
        if self.is_server:
            if not self._disk_file.exists():
                self._data_directory.mkdir(exist_ok=True)
                create_disk_image(self._disk_file)
            command = ["sh", "-c", MOUNT_SCRIPT, self._disk_file, self._data_directory, *command]
        self.start_process(command, "inject.log")

    def start_process(self, command: Sequence[object], log_name: str) -> subprocess.Popen[bytes]:
        prefix = ["nsenter", f"--net=/run/netns/{self._namespace}", *ISOLATION_COMMAND]
        with (self.output_directory / log_name).open("ab") as log:
            process = subprocess.Popen(
                [*prefix, "bash", "-c", INIT_SCRIPT, "init", *map(str, command)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._processes.append(process)
        return process

    def disconnect_network(self) -> None:
        """The WAN emulator then drops packets for this machine without a reply."""
        run_ip(self._router_namespace, f"link set {self._router_device} down")

    def drop_unsynced_writes(self) -> None:
        """Shuts the machine's file system down without writing its page cache or journal."""
        descriptor = os.open(f"/proc/{self._processes[0].pid}/root{self._data_directory}", 0)
        try:
            devices = [os.stat(device).st_rdev for device in self._list_loop_devices()]
            if os.fstat(descriptor).st_dev not in devices:
                raise OSError(f"{self._disk_file} is not mounted on {self._data_directory}")
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            # The nodes are killed first, so that they do not react to the I/O errors.
            self._kill_processes()
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    def stop_machine(self) -> None:
        """Deleting the network namespace discards the state of its TCP connections."""
        self._kill_processes()
        while self._processes:
            self._processes.pop().wait()
        if Path("/run/netns", self._namespace).exists():
            run_ip(self._router_namespace, f"link delete {self._router_device}")
            subprocess.run(["ip", "netns", "delete", self._namespace], check=True)
        while self._list_loop_devices():
            time.sleep(0.1)

    def _kill_processes(self) -> None:
        """The kernel kills every process of a PID namespace together with its PID 1."""
        for process in self._processes:
            process.send_signal(signal.SIGKILL)

    def _list_loop_devices(self) -> list[str]:
        command = ["losetup", "--noheadings", "--output=NAME", f"--associated={self._disk_file}"]
        return subprocess.check_output(command, text=True).split()
