"""One machine's part of a run on separate machines: its nodes, load shards and faults."""

import json
import subprocess
import threading
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from faults import FaultInjector
from host_links import HostLinks
from layout import REGIONS
from load import Load
from sampler import measure_usage, sleep_until
from servers import Servers
from system import System
from workload import HARNESS_DIRECTORY, Workload

RECORD_PREFIX = "machine-"


class MachineRun:
    def __init__(
        self,
        system: System,
        client_hosts: Mapping[str, Sequence[str]],
        host: str,
        output_directory: Path,
    ) -> None:
        nodes = system.deployment.layout.list_nodes()
        hosts = {
            region: [*client_hosts[region], *(node.host for node in nodes if node.region == region)]
            for region in REGIONS
        }
        regions = [region for region in REGIONS if host in hosts[region]]
        if len(regions) != 1:
            raise ValueError(f"--host is {host}; expected a host of exactly one region in {hosts}")
        self._host = host
        self._region = regions[0]
        self._client_hosts = client_hosts[self._region]
        self._output_directory = output_directory
        self._load = Load(system)
        self._workload = Workload(self._load.workload_file)
        self._links = HostLinks(self._region, hosts, self._workload.get_numbers("rtt.ms"))
        self._links.loss_percent = self._workload.get_number("loss.percent")
        self._servers = Servers(system, self._links, output_directory, host)
        self._injector = FaultInjector(self._workload, self._links, self._servers)

    def run_workload(self, start_epoch_s: int) -> bool:
        """Returns whether the shards succeeded. A machine with nodes runs until interrupted."""
        self._output_directory.mkdir(parents=True, exist_ok=True)
        try:
            self._links.start()
            self._servers.start_new_cluster()
            self._start_metric_recorder()
            self._start_usage_recorder()
            shards = self._start_shards(start_epoch_s)
            self._measure_window(start_epoch_s + self._workload.get_number("warmup.s"), shards)
            while self._servers.nodes:
                self._supervise_until(time.time() + 1)
            return not any([shard.wait() for shard in shards])
        finally:
            self._injector.stop_background_faults()
            self._links.stop()

    def _start_metric_recorder(self) -> None:
        brokers = [node for node in self._servers.nodes if not node.is_controller]
        if brokers:
            command = [
                str(HARNESS_DIRECTORY / "metrics.py"),
                str(self._output_directory / f"metrics-{self._host}.jsonl"),
                *(f"{node.host}:{node.http_port}" for node in brokers),
            ]
            self._start_process(command, "metrics")

    def _start_usage_recorder(self) -> None:
        command = [
            str(HARNESS_DIRECTORY / "machine_usage.py"),
            str(self._output_directory / f"usage-{self._host}.jsonl"),
            # A load shard has thousands of threads, which would take too long to read.
            *(["--threads"] if self._servers.nodes else []),
        ]
        self._start_process(command, "usage")

    def _start_shards(self, start_epoch_s: int) -> list[subprocess.Popen[bytes]]:
        indexes = [index for index, host in enumerate(self._client_hosts) if host == self._host]
        if self._region == REGIONS[0] and 0 in indexes:
            self._load.wait_for_brokers([])
            subprocess.run(self._load.build_create_topics_command(), check=True)
        shard_count = len(self._client_hosts)
        return [
            self._start_process(
                self._load.build_shard_command(
                    self._region, index, shard_count, start_epoch_s, self._output_directory
                ),
                f"load-{self._region}-{index}",
            )
            for index in indexes
        ]

    def _start_process(self, command: Sequence[str], log_name: str) -> subprocess.Popen[bytes]:
        log_file = self._output_directory / f"{log_name}.log"
        return self._links.start_process(self._host, command, log_file)

    def _measure_window(
        self, start_epoch_s: float, shards: Sequence[subprocess.Popen[bytes]]
    ) -> None:
        end_epoch_s = start_epoch_s + self._workload.get_number("duration.s")
        self._supervise_until(start_epoch_s - FaultInjector.LEAD_S)
        record: dict[str, object] = {"faults": self._injector.applied_faults}

        def list_pids() -> dict[str, list[int]]:
            return {
                "servers": self._servers.list_pids(),
                "load_generators": [shard.pid for shard in shards],
            }

        def sample_usage() -> None:
            sleep_until(start_epoch_s)
            record.update(measure_usage(list_pids, end_epoch_s))

        sampler = threading.Thread(target=sample_usage, daemon=True)
        sampler.start()
        self._injector.prepare_schedule(start_epoch_s)
        self._injector.apply_schedule(start_epoch_s, self._supervise_until)
        sampler.join()
        self._injector.remove_faults()
        record_file = self._output_directory / f"{RECORD_PREFIX}{self._host}.json"
        record_file.write_text(json.dumps(record))

    def _supervise_until(self, epoch_s: float) -> None:
        while time.time() < epoch_s:
            self._servers.restart_exited_nodes()
            sleep_until(min(epoch_s, time.time() + 0.5))


def merge_records(system_name: str, output_directory: Path) -> None:
    """Writes run.json from the machines' records, if there are any."""
    records: dict[str, dict[str, Any]] = {
        file.stem.removeprefix(RECORD_PREFIX): json.loads(file.read_text())
        for file in sorted(output_directory.glob(f"{RECORD_PREFIX}*.json"))
    }
    if not records:
        return
    run = {
        "system": system_name,
        "description": {
            host: {"cores": record["cores"], **record["machine"]}
            for host, record in records.items()
        },
        "faults": [
            {
                **copies[0],
                "start_epoch_ms": min(copy["start_epoch_ms"] for copy in copies),
                "end_epoch_ms": max(copy["end_epoch_ms"] for copy in copies),
            }
            for copies in zip(*(record["faults"] for record in records.values()), strict=True)
        ],
        **{
            figure: {
                group: round(sum(record[figure][group] for record in records.values()), 2)
                for group in ("servers", "load_generators")
            }
            for figure in ("cores", "peak_rss_gib")
        },
    }
    (output_directory / "run.json").write_text(json.dumps(run))
