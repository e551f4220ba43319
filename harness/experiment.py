"""One run of one workload against one system on the emulated network."""

import argparse
import contextlib
import json
import subprocess
import threading
import time
from pathlib import Path

from emulated_machine import create_disk_image
from faults import FaultInjector
from layout import REGIONS, Layout
from links import REGION_PAIRS
from load import Load
from network import Network, get_address
from progress import print_progress
from replica_digests import digest_replicas
from sampler import measure_usage, sleep_until
from servers import Servers
from system import Deployment
from systems import SYSTEMS
from workload import HARNESS_DIRECTORY, Workload

COUNTER_READ_LEAD_S = 5
COUNTER_READ_TIMEOUT_S = 30
# The barriers between shards, the drain of producers and that of consumers can each time out.
DRAIN_TIMEOUT_COUNT = 5
FIRST_SEPARATE_HOST_NUMBER = 10


def create_layout(workload: Workload) -> Layout:
    """A region's nodes share one address, except the brokers whose packets a fault drops."""
    node_count = 1 + int(workload.values["brokers.per.region"])
    hosts = {region: [get_address(region)] * node_count for region in REGIONS}
    for region, index in workload.list_brokers("drop-packets", "silence-broker"):
        hosts[region][1 + index] = get_address(region, FIRST_SEPARATE_HOST_NUMBER + index)
    return Layout(hosts)


class Experiment:
    """Keeps its files in directory: server data in data/, process output in logs/."""

    def __init__(
        self, system_name: str, workload: Workload, directory: Path, options: argparse.Namespace
    ) -> None:
        self._system_name = system_name
        self._workload = workload
        self._options = options
        self._log_directory = directory / "logs"
        self._output_directory = directory / "output"
        self._system = SYSTEMS[system_name](
            Deployment(
                create_layout(workload),
                directory,
                directory / "data",
                workload.get_server_settings(),
                options.broker_heap,
            )
        )
        self._network = Network(directory, workload.get_numbers("rtt.ms"))
        self._network.loss_percent = workload.get_number("loss.percent")
        self._network.rate_mbit = workload.get_number("link.mbit")
        if options.link_mbit:
            self._network.rate_mbit_by_pair.update(
                zip(REGION_PAIRS, options.link_mbit, strict=True)
            )
        self._servers = Servers(self._system, self._network, self._log_directory)
        self._injector = FaultInjector(workload, self._network, self._servers)
        self._load = Load(self._system)
        self._shards: list[subprocess.Popen[bytes]] = []
        self._mounted_directories: list[Path] = []

    def run_workload(self, report_file: Path) -> bool:
        """Writes report_file, and returns whether the verdict is PASS."""
        self._log_directory.mkdir()
        self._system.write_configuration()
        self._load.write_workload(self._workload)
        try:
            self._network.start()
            self._separate_brokers()
            self._servers.start_new_cluster()
            self._create_topics()
            if self._options.record_metrics:
                self._start_metric_recorders()
            run_record = self._measure_window(self._start_shards())
            self._wait_for_shards()
            has_equal_replicas = not self._options.compare_replicas or self._compare_replicas()
        finally:
            self._injector.stop_background_faults()
            self._network.stop()
            for directory in self._mounted_directories:
                subprocess.run(["umount", directory], check=False)
        (self._output_directory / "run.json").write_text(json.dumps(run_record))
        report_command = self._load.build_report_command(self._output_directory, report_file)
        return subprocess.call(report_command) == 0 and has_equal_replicas

    def _separate_brokers(self) -> None:
        """Gives a broker its own address or file system where a fault must not hit the others."""
        layout = self._servers.layout
        for node in layout.brokers:
            if node.host != get_address(node.region):
                self._network.add_host(node.region, node.host)
        for region, index in self._workload.list_brokers("fill-disk"):
            node = layout.get_node(region, str(index))
            directory = self._system.deployment.get_data_directory(node)
            directory.mkdir(parents=True)
            image = directory.with_suffix(".ext4")
            create_disk_image(image)
            subprocess.run(["mount", "-o", "loop", image, directory], check=True)
            self._mounted_directories.append(directory)

    def _compare_replicas(self) -> bool:
        digests = digest_replicas(self._servers.layout, self._network)
        for region, digest in digests.items():
            print_progress(f"replicas in {region}: {digest}")
        return len(set(digests.values())) == 1

    def _create_topics(self) -> None:
        self._load.wait_for_brokers(self._network.wrap_command(REGIONS[0], []))
        print_progress("creating the topics")
        log_file = self._log_directory / "create-topics.log"
        process = self._network.start_process(
            REGIONS[0], self._load.build_create_topics_command(), log_file
        )
        while process.poll() is None:
            if exited := self._servers.list_exited_nodes():
                raise ChildProcessError(
                    f"a node exited: see {self._log_directory}/{exited[0].label}.log"
                )
            time.sleep(0.5)
        if process.returncode != 0:
            raise ChildProcessError(f"could not create the topics: see {log_file}")

    def _start_metric_recorders(self) -> None:
        self._output_directory.mkdir(exist_ok=True)
        brokers = self._servers.layout.brokers
        for region in REGIONS:
            command = [
                str(HARNESS_DIRECTORY / "metrics.py"),
                str(self._output_directory / f"metrics-{region}.jsonl"),
                *(f"{node.host}:{node.http_port}" for node in brokers if node.region == region),
            ]
            self._network.start_process(region, command, self._log_directory / "metrics.log")

    def _start_shards(self) -> float:
        """Returns the start of the measured window."""
        print_progress("warming up")
        shard_count = self._options.shards_per_region
        start_epoch_s = int(time.time() + self._options.start_delay_s)
        for region in REGIONS:
            for index in range(shard_count):
                command = self._load.build_shard_command(
                    region, index, shard_count, start_epoch_s, self._output_directory
                )
                command = ["env", f"STRETCHLOG_JVM_OPTIONS=-Xms{self._options.load_heap}", *command]
                log_file = self._log_directory / f"load-{region}-{index}.log"
                self._shards.append(self._network.start_process(region, command, log_file))
        return start_epoch_s + self._workload.get_number("warmup.s")

    def _measure_window(self, start_epoch_s: float) -> dict[str, object]:
        end_epoch_s = start_epoch_s + self._workload.get_number("duration.s")
        self._injector.prepare_schedule(start_epoch_s)
        # Reading the counters starts a JVM, which must neither run in the window nor delay it.
        self._supervise_until(start_epoch_s - COUNTER_READ_LEAD_S)
        first_counters = self._read_server_counters(start_epoch_s - time.time())
        self._supervise_until(start_epoch_s)
        print_progress("measuring")
        first_links = self._network.read_link_counters()
        description = self._system.describe_settings()
        usage: dict[str, dict[str, float]] = {}
        sampler = threading.Thread(
            target=lambda: usage.update(measure_usage(self._list_pids, end_epoch_s)), daemon=True
        )
        sampler.start()
        self._injector.apply_schedule(start_epoch_s, self._supervise_until)
        links = subtract_counters(self._network.read_link_counters(), first_links)
        sampler.join()
        print_progress("removing the faults, draining and reading the log back")
        self._injector.remove_faults()
        counters = subtract_counters(
            self._read_server_counters(COUNTER_READ_TIMEOUT_S), first_counters
        )
        return {
            "system": self._system_name,
            "description": {
                **description,
                **self._injector.description,
                "links": links,
                "unexpected_exits": self._servers.unexpected_exits,
            },
            "faults": self._injector.applied_faults,
            "wan_bytes": sum(link["bytes"] for link in links.values()),
            "server_counters": {
                name: sum(values.values())
                for name, values in counters.items()
                if values and first_counters.get(name)
            },
            **usage,
        }

    def _supervise_until(self, epoch_s: float) -> None:
        while time.time() < epoch_s:
            if any(shard.poll() for shard in self._shards):
                raise ChildProcessError(f"a load shard failed: see {self._log_directory}")
            self._servers.restart_exited_nodes()
            sleep_until(min(epoch_s, time.time() + 0.5))

    def _wait_for_shards(self) -> None:
        deadline_epoch_s = time.time() + self._workload.get_number("readback.timeout.s")
        deadline_epoch_s += DRAIN_TIMEOUT_COUNT * self._workload.get_number("drain.timeout.s")
        while time.time() < deadline_epoch_s and any(
            shard.poll() is None for shard in self._shards
        ):
            self._servers.restart_exited_nodes()
            time.sleep(0.5)

    def _read_server_counters(self, timeout_s: float) -> dict[str, dict[str, int]]:
        with contextlib.suppress(subprocess.TimeoutExpired):
            return self._system.read_counters(self._network.wrap_command(REGIONS[1], []), timeout_s)
        return {}

    def _list_pids(self) -> dict[str, list[int]]:
        return {
            "servers": self._servers.list_pids(),
            "wan_emulator": [self._network.emulator_pid],
            "load_generators": [shard.pid for shard in self._shards],
        }


def subtract_counters(
    last: dict[str, dict[str, int]], first: dict[str, dict[str, int]]
) -> dict[str, dict[str, int]]:
    return {
        name: {key: value - first.get(name, {}).get(key, 0) for key, value in values.items()}
        for name, values in last.items()
    }
