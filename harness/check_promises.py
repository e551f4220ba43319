#!/usr/bin/env python3
"""Runs the history checker (promises/) on this machine. Exits with 1 on any violation."""

import argparse
import itertools
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from emulated_machine import EmulatedMachine
from layout import REGIONS
from network import Network
from workload import HARNESS_DIRECTORY

RTT_MS = [20, 30, 40]
SETUP_TIMEOUT_S = 360
WARM_UP_S = 10
POWER_LOSSES = ["power-loss-machine", "power-loss-region", "power-loss-all", "power-loss-after-cut"]
OUTSIDE_FAULTS = [*POWER_LOSSES, "packet-loss"]
CUT_DURATION_S = 10
# While a permit request of promises/schedule.py's SHORT_SCHEDULE waits.
SHORT_SCHEDULE_POWER_LOSS_S = 49
OUTSIDE_FAULT_INTERVAL_S = 120
PACKET_LOSS_DURATION_S = 45
# By default, each server could use 40% of the machine's memory.
JVM_OPTIONS = "-Xmx512m"
SERVER_MACHINE_COUNTS = {"plain": 2, "supervised": 1}
CONFIGURE_OPTIONS = {"plain": [], "supervised": ["--client-security", "--client-cidrs"]}


def create_command(script: str, *arguments: object) -> list[str]:
    return list(map(str, [sys.executable, HARNESS_DIRECTORY / "promises" / script, *arguments]))


def find_build() -> dict[str, str]:
    """Builds if needed. The result pins the JDK and the jars, even if the sources change later."""
    command = [str(HARNESS_DIRECTORY.parent / "bin" / "stretchlog"), "--version"]
    subprocess.run(command, check=True)
    environment = os.environ | {"STRETCHLOG_JVM_OPTIONS": "-XshowSettings:properties"}
    output = subprocess.check_output(command, env=environment, stderr=subprocess.STDOUT, text=True)
    properties = dict(re.findall(r"(\S+) = (.*)", output))
    return {"JAVA_HOME": properties["java.home"], "STRETCHLOG_LIB": properties["stretchlog.lib"]}


class PromiseCheck:
    def __init__(self, arguments: argparse.Namespace, network: Network) -> None:
        self._arguments = arguments
        self._network = network
        self._config_directory = arguments.dir / "config"
        self._random = random.Random(arguments.seed)
        self._machines = [
            EmulatedMachine(network, region, index, arguments.dir)
            for region in REGIONS
            for index in range(SERVER_MACHINE_COUNTS[arguments.cluster] + 1)
        ]

    def record_histories(self) -> None:
        self._configure_cluster()
        try:
            for machine in self._machines:
                self._boot_machine(machine)
            clients = [
                self._start_clients(machine) for machine in self._machines if not machine.is_server
            ]
            self._wait_for_clients(clients)
            start_s = int(time.time()) + WARM_UP_S
            end_s = start_s + self._arguments.seconds
            self._publish_schedule_times(start_s, end_s)
            if self._arguments.schedule == "random":
                self._apply_outside_faults(end_s)
            elif self._arguments.schedule == "short":
                time.sleep(start_s + SHORT_SCHEDULE_POWER_LOSS_S - time.time())
                self._approximate_power_loss(self._draw_machines("power-loss-all"), duration_s=2)
            for client in clients:
                client.wait()
        finally:
            for machine in self._machines:
                machine.stop_machine()

    def _wait_for_clients(self, clients: list[subprocess.Popen[bytes]]) -> None:
        directories = [
            machine.output_directory for machine in self._machines if not machine.is_server
        ]
        deadline_s = time.monotonic() + SETUP_TIMEOUT_S
        while not all((directory / "ready").exists() for directory in directories):
            if time.monotonic() > deadline_s or any(client.poll() for client in clients):
                raise RuntimeError(
                    f"the clients did not start; see the logs in {directories[0].parent}"
                )
            time.sleep(0.2)

    def _publish_schedule_times(self, start_s: int, end_s: int) -> None:
        incomplete = self._config_directory / "schedule-times.incomplete"
        incomplete.write_text(f"{start_s} {end_s}")
        incomplete.rename(incomplete.with_suffix(""))

    def _configure_cluster(self) -> None:
        hosts = [
            ",".join(machine.host for machine in self._machines if machine.region == region)
            for region in REGIONS
        ]
        command = create_command("configure.py", self._config_directory, *hosts)
        command += [f"--data-directory={self._arguments.dir / 'data'}"]
        command += [f"--brokers-per-region={self._arguments.brokers_per_region}"]
        command += CONFIGURE_OPTIONS[self._arguments.cluster]
        command += ["--object-storage"] if self._arguments.object_storage else []
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def _boot_machine(self, machine: EmulatedMachine) -> None:
        arguments = self._arguments
        command = create_command("inject.py", self._config_directory, machine.host)
        command += [str(machine.output_directory), f"--schedule={arguments.schedule}"]
        command += [f"--seed={arguments.seed}", f"--seconds={arguments.seconds}"]
        machine.boot_machine(command)

    def _start_clients(self, machine: EmulatedMachine) -> subprocess.Popen[bytes]:
        command = ["env", f"LD_PRELOAD={self._arguments.librdkafka}"]
        command += create_command("clients.py", self._config_directory, machine.region)
        command += [str(machine.output_directory), f"--java-rate={self._arguments.java_rate}"]
        command += [f"--librdkafka-rate={self._arguments.librdkafka_rate}"]
        command += ["--transactions"] if self._arguments.transactions else []
        return machine.start_process(command, "clients.log")

    def _apply_outside_faults(self, end_s: int) -> None:
        for name in itertools.cycle(self._random.sample(OUTSIDE_FAULTS, len(OUTSIDE_FAULTS))):
            delay_s = self._random.uniform(0.5, 1.5) * OUTSIDE_FAULT_INTERVAL_S
            if time.time() + delay_s + PACKET_LOSS_DURATION_S > end_s:
                return
            time.sleep(delay_s)
            print(f"{time.time_ns() // 1_000_000}: {name}", flush=True)
            if name == "packet-loss":
                self._set_packet_loss(1)
                time.sleep(PACKET_LOSS_DURATION_S)
                self._set_packet_loss(0)
                continue
            machines = self._draw_machines(name)
            if name == "power-loss-after-cut":
                self._cause_snapshots(machines[0].region)
            self._approximate_power_loss(machines, self._random.uniform(1, 20))

    def _cause_snapshots(self, region: str) -> None:
        """Returns while the region's replicas install the snapshots that follow a cut."""
        self._network.isolate_region(region)
        time.sleep(CUT_DURATION_S)
        self._network.heal_links()
        time.sleep(self._random.uniform(1, 3))

    def _set_packet_loss(self, percent: float) -> None:
        self._network.loss_percent = percent
        self._network.apply_links()

    def _draw_machines(self, name: str) -> list[EmulatedMachine]:
        servers = [machine for machine in self._machines if machine.is_server]
        drawn = self._random.choice(servers)
        if name in ("power-loss-region", "power-loss-after-cut"):
            return [machine for machine in servers if machine.region == drawn.region]
        return servers if name == "power-loss-all" else [drawn]

    def _approximate_power_loss(self, machines: list[EmulatedMachine], duration_s: float) -> None:
        """Unlike a real power loss, it neither tears a write nor loses the device's own cache."""
        for machine in machines:
            machine.disconnect_network()
            machine.drop_unsynced_writes()
        for machine in machines:
            machine.stop_machine()
        time.sleep(duration_s)
        for machine in machines:
            self._boot_machine(machine)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", choices=CONFIGURE_OPTIONS)
    parser.add_argument("--dir", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=600, help="length of the fault schedule")
    parser.add_argument("--schedule", choices=["random", "short", "slow-disks"], default="random")
    parser.add_argument("--brokers-per-region", type=int, default=2)
    parser.add_argument("--java-rate", type=float, default=100, help="messages/s in each region")
    parser.add_argument("--librdkafka-rate", type=float, default=200, help="the same")
    parser.add_argument("--object-storage", action="store_true", help="tier topics; needs weed")
    parser.add_argument("--librdkafka", default="", help="absolute path of another librdkafka.so")
    parser.add_argument("--transactions", action="store_true", help="add transactional copy jobs")
    arguments = parser.parse_args()
    os.environ.update(find_build())
    os.environ.setdefault("STRETCHLOG_JVM_OPTIONS", JVM_OPTIONS)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments.dir.mkdir(parents=True)
    network = Network(arguments.dir, RTT_MS, name_prefix="promise")
    try:
        network.start()
        PromiseCheck(arguments, network).record_histories()
    finally:
        network.stop()
    return subprocess.run(create_command("check.py", arguments.dir / "output")).returncode


if __name__ == "__main__":
    sys.exit(main())
