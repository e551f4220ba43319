"""Adds a broker, restarts it at another address and decommissions it, during the other faults."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from history import PARTITION_COUNT, TOPICS
from machine import Machine, start_daemon, wait_for_exit
from topology import Node, Topology

FIRST_NODE_ID = 2000
MOVE_COUNT = 40
MARKER_PREFIX = "temporary-broker-"


def request_move(topology: Topology, target: Node, generator: random.Random) -> None:
    request = {
        "topic": generator.choice(TOPICS),
        "partition": generator.randrange(PARTITION_COUNT),
        "targetBrokerId": target.node_id,
    }
    topology.call_admin_api(target.region, "moves", request)


def resume_temporary_brokers(machine: Machine) -> None:
    """After a power loss, a broker starts again at its first address."""
    for marker_file in machine.output_directory.glob(f"{MARKER_PREFIX}*"):
        index = int(marker_file.name.removeprefix(MARKER_PREFIX))
        start_daemon(TemporaryBroker(machine, index).run_life_cycle)


class TemporaryBroker:
    """It is not probed, so its stops excuse no wait. `index` must be unique in the cluster."""

    def __init__(self, machine: Machine, index: int) -> None:
        self._machine = machine
        self._topology = machine.topology
        port = 10_000 + 4 * index
        node_id = FIRST_NODE_ID + index
        self._node = Node(node_id, "broker", machine.region, machine.host, port, port + 1)
        self._config_file = self._topology.config_directory / f"broker-{node_id}.yaml"
        self._marker_file = machine.output_directory / f"{MARKER_PREFIX}{index}"

    def run_life_cycle(self) -> bool:
        node = self._node
        self._write_config_file(node)
        self._run_command("certificates", "create", config_file=self._config_file)
        if self._topology.is_supervised:
            return self._run_under_supervisor()
        self._marker_file.touch()
        start_daemon(self._machine.run_node, node, self._config_file)
        self._request_moves()
        if self._run_command("permit", "acquire", node.node_id, "--timeout=60s"):
            ports = {"peer_port": node.peer_port + 2, "service_port": node.service_port + 2}
            self._write_config_file(Node(**node._asdict() | ports))
            self._stop_process("change-address")
        self._request_moves()
        while not self._run_command("broker", "decommission", node.node_id):
            time.sleep(5)
        self._config_file.unlink()
        self._marker_file.unlink()
        self._stop_process("decommission")
        shutil.rmtree(self._topology.get_node_directory(node))
        return True

    def _run_under_supervisor(self) -> bool:
        """After a power loss, the broker stays in the cluster."""
        node_id = self._node.node_id
        if not self._run_command("broker", "add", "--region", self._node.region, "--id", node_id):
            return False
        self._request_moves()
        self._run_command("broker", "reschedule", node_id, "--timeout=60s")
        self._request_moves()
        return self._run_command("broker", "remove", node_id, "--timeout=120s")

    def _write_config_file(self, node: Node) -> None:
        lines = self._topology.config_file.read_text().splitlines()
        for index, line in enumerate(lines):
            if line.startswith("regions: "):
                regions = json.loads(line.removeprefix("regions: "))
                regions[node.region]["brokers"].append(self._topology.describe_node(node))
                lines[index] = f"regions: {json.dumps(regions)}"
        self._config_file.write_text("\n".join(lines))

    def _request_moves(self) -> None:
        generator = random.Random(self._node.node_id)
        for _ in range(MOVE_COUNT):
            time.sleep(1)
            with contextlib.suppress(OSError):
                request_move(self._topology, self._node, generator)

    def _run_command(self, *arguments: object, config_file: Path | None = None) -> bool:
        command = self._topology.create_command(*arguments, config_file=config_file)
        return subprocess.run(command).returncode == 0

    def _stop_process(self, fault_name: str) -> None:
        with contextlib.suppress(ProcessLookupError):
            start_ms, pid = self._machine.get_time_ms(), self._machine.get_pid(self._node)
            os.kill(pid, signal.SIGUSR1)
            wait_for_exit(pid)
            self._machine.record_fault(fault_name, self._node.node_id, start_ms)
