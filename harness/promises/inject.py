#!/usr/bin/env python3
"""Runs this machine's nodes and applies its part of a random fault schedule.

It needs root, filters packets and fills the data directory's file system, so run it only on a
disposable or emulated machine. After a power loss, run it again with the same arguments.
"""

import argparse
import signal
import subprocess
import time
import zlib
from pathlib import Path

from clock import Clock
from machine import Machine, start_daemon
from node_faults import FILLER_FILE, NodeFault
from schedule import NETWORK_FAULTS, SCHEDULES, ScheduledFault, ScheduleGenerator
from temporary_broker import resume_temporary_brokers
from topology import Topology


class PacketFilter:
    """Drops inbound packets silently. Clusters that share a machine have separate tables."""

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._table = f"ip promises_{zlib.crc32(machine.topology.config_file.read_bytes())}"
        table = f"table {self._table}"
        self._run_nft(f"add {table}; delete {table}; add {table}")

    @staticmethod
    def _run_nft(commands: str) -> None:
        subprocess.run(["nft", commands], check=True)

    def apply_cut(self, fault: ScheduledFault) -> None:
        machine, topology = self._machine, self._machine.topology
        chain = f"{self._table} cut_{fault.seed}"
        commands = [f"add chain {chain} {{ type filter hook input priority 0; }}"]
        for source, destination in fault.list_cut_directions():
            if destination == machine.region:
                hosts = {node.host for node in topology.list_nodes(source)}
                if machine.nodes:
                    hosts.add(topology.client_hosts[source])
                commands += [f"add rule {chain} ip saddr {host} drop" for host in hosts]
        start_ms = machine.get_time_ms()
        self._run_nft("\n".join(commands))
        time.sleep(fault.duration_s)
        self._run_nft(f"flush chain {chain}; delete chain {chain}")
        if machine.host == topology.client_hosts[fault.region]:
            machine.record_fault(fault.name, 0, start_ms)


def apply_schedule(
    machine: Machine, faults: list[ScheduledFault], start_ms: int, duration_s: int
) -> None:
    packet_filter = PacketFilter(machine)
    end_ms = start_ms + duration_s * 1000
    for fault in faults:
        delay_s = (start_ms - machine.get_time_ms()) / 1000 + fault.start_s
        time.sleep(max(0, delay_s))
        # A cut that began before a power loss continues; other faults ended with it.
        remaining_s = min(fault.duration_s, duration_s - fault.start_s) + min(0, delay_s)
        fault = fault._replace(duration_s=remaining_s)
        if fault.name in NETWORK_FAULTS and remaining_s > 0:
            start_daemon(packet_filter.apply_cut, fault)
        elif remaining_s > 0 and delay_s > -1:
            for node in set(fault.nodes) & set(machine.nodes):
                print(f"{machine.get_time_ms()}: {fault.name} of node {node.node_id}", flush=True)
                start_daemon(NodeFault(machine, node, fault, end_ms).apply_fault)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Topology, metavar="config_directory")
    parser.add_argument("host", help="this machine's address, as given to configure.py")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument(
        "--start", type=int, help="Unix time of the first fault; default: from check_promises.py"
    )
    parser.add_argument("--seconds", type=int, required=True, help="length of the schedule")
    parser.add_argument("--schedule", choices=SCHEDULES, default="random")
    parser.add_argument("--set-system-clock", action="store_true", help="instead of libfaketime")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    clock = Clock(arguments.output_directory, arguments.set_system_clock)
    machine = Machine(arguments.topology, arguments.host, arguments.output_directory, clock)
    if machine.nodes:
        if not machine.topology.data_directory.is_mount():
            parser.error(f"{machine.topology.data_directory} is not a file system of its own")
        clock.set_offset(0)
        (machine.topology.data_directory / FILLER_FILE).unlink(missing_ok=True)
        machine.start_nodes()
        resume_temporary_brokers(machine)
    generator = ScheduleGenerator(machine.topology, arguments.seed)
    faults = SCHEDULES[arguments.schedule](generator, arguments.seconds)
    start_s = arguments.start or machine.topology.wait_for_schedule_times()[0]
    apply_schedule(machine, faults, start_s * 1000, arguments.seconds)
    signal.pause()


if __name__ == "__main__":
    main()
