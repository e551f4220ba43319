#!/usr/bin/env python3
"""Measures the transactions of stock Java clients on three emulated regions. Needs root."""

import argparse
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from compare import run_command
from java_tools import find_java
from kafka_system import LIB_DIRECTORY
from layout import REGIONS, Layout
from load import Load
from network import Network, get_address
from servers import Servers
from system import Deployment, System
from systems import SYSTEMS
from workload import HARNESS_DIRECTORY

RTT_MS = [20, 30, 40]
PARTITION_COUNT = 36
# Beyond a phase's duration. Exceeds the clients' own timeouts, whose errors say more.
LOAD_TIMEOUT_S = 180
OLD_CLIENT_VERSION = "3.9.1"
OLD_CLIENT_JAR = HARNESS_DIRECTORY / f"build/kafka-clients-{OLD_CLIENT_VERSION}.jar"


@dataclass(frozen=True)
class Phase:
    """With a pause, a transaction rarely waits for the markers of its predecessor."""

    name: str
    producer_count: int
    pause_ms: int
    uses_old_client: bool = False


# The busiest comes first, which warms the servers up.
PHASES = [
    Phase("java4-500-producers", 500, 0),
    Phase("java4", 60, 300),
    Phase("java4-no-pause", 6, 0),
    Phase("java3", 60, 300, uses_old_client=True),
]


def build_class_path(phase: Phase) -> str:
    if not phase.uses_old_client:
        return f"{LIB_DIRECTORY}/*"
    if not OLD_CLIENT_JAR.exists():
        artifact = f"-Dartifact=org.apache.kafka:kafka-clients:{OLD_CLIENT_VERSION}"
        command = ["mvn", "-q", "-B", "dependency:copy", artifact, "-DoutputDirectory=."]
        subprocess.run(command, cwd=OLD_CLIENT_JAR.parent, check=True)
    return f"{OLD_CLIENT_JAR}:{next(LIB_DIRECTORY.glob('slf4j-api-*.jar'))}"


def create_topic(system: System, network: Network, name: str) -> None:
    servers = system.deployment.layout.get_bootstrap_servers(REGIONS[0])
    command = [find_java(), "-cp", f"{LIB_DIRECTORY}/*", "org.apache.kafka.tools.TopicCommand"]
    command += ["--bootstrap-server", servers, "--create", "--topic", name]
    command += ["--partitions", str(PARTITION_COUNT), "--replication-factor", "3"]
    subprocess.run(network.wrap_command(REGIONS[0], command), check=True, stdout=subprocess.DEVNULL)


def run_phase(system: System, network: Network, phase: Phase, options: argparse.Namespace) -> str:
    create_topic(system, network, phase.name)
    processes = {}
    for index, region in enumerate(REGIONS):
        command = [find_java(), "-Xmx1g", "-cp", build_class_path(phase)]
        command += [str(HARNESS_DIRECTORY / "TransactionLoad.java")]
        command += [system.deployment.layout.get_bootstrap_servers(region), phase.name]
        producer_count = len(range(index, phase.producer_count, len(REGIONS)))
        command += map(str, [producer_count, phase.pause_ms, options.warmup_s, options.duration_s])
        log_file = system.deployment.directory / f"logs/{phase.name}-{region}.log"
        processes[log_file] = network.start_process(region, command, log_file)
    samples = []
    for log_file, process in processes.items():
        if process.wait(options.warmup_s + options.duration_s + LOAD_TIMEOUT_S) != 0:
            raise ChildProcessError(f"the load has failed: {log_file.read_text()[-1000:]}")
        lines = [line.split() for line in log_file.read_text().splitlines()]
        samples += [(int(each[1]), int(each[2])) for each in lines if each[:1] == ["duration_us"]]
    return (
        f"{len(samples) / options.duration_s:.0f} transactions/s, "
        f"{format_percentiles([total_us for total_us, _ in samples])} "
        f"(writes {format_percentiles([write_us for _, write_us in samples])}; "
        f"commit {format_percentiles([total_us - write_us for total_us, write_us in samples])})"
    )


def format_percentiles(durations_us: list[int]) -> str:
    percentiles = statistics.quantiles(durations_us, n=100)
    return f"p50 {percentiles[49] / 1000:.0f} ms, p99 {percentiles[98] / 1000:.0f} ms"


def run_system(system_name: str, directory: Path, options: argparse.Namespace) -> None:
    node_count = 1 + options.brokers_per_region
    layout = Layout({region: [get_address(region)] * node_count for region in REGIONS})
    deployment = Deployment(layout, directory, directory / "data", {}, options.broker_heap)
    system = SYSTEMS[system_name](deployment)
    network = Network(directory, RTT_MS)
    (directory / "logs").mkdir()
    system.write_configuration()
    try:
        network.start()
        Servers(system, network, directory / "logs").start_new_cluster()
        Load(system).wait_for_brokers(network.wrap_command(REGIONS[0], []))
        for phase in PHASES:
            if not options.phase or phase.name in options.phase:
                result = run_phase(system, network, phase, options)
                print(f"{system_name} {phase.name}: {result}", flush=True)
    finally:
        network.stop()
        shutil.rmtree(directory / "data", ignore_errors=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="+", choices=SYSTEMS)
    parser.add_argument("--phase", action="append", choices=[phase.name for phase in PHASES])
    parser.add_argument("--repeats", type=int, default=1, help="runs of each system, alternating")
    parser.add_argument("--brokers-per-region", type=int, default=2)
    parser.add_argument("--broker-heap", default="3g")
    parser.add_argument("--warmup-s", type=int, default=8)
    parser.add_argument("--duration-s", type=int, default=12)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for system_name in options.systems * options.repeats:
        directory = Path(tempfile.mkdtemp(prefix="harness-"))
        run_system(system_name, directory, options)
        shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(run_command(main))
