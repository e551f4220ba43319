#!/usr/bin/env python3
"""Runs a workload on separate machines. Each command does one step, in the foreground."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NoReturn

from layout import REGIONS, Layout
from load import Load
from machine_run import MachineRun, merge_records
from sampler import measure_usage, read_process_usage, sleep_until
from system import Deployment, System
from systems import SYSTEMS
from workload import Workload

DEPLOYMENT_FILE = "deployment.json"


def read_deployment(directory: Path) -> dict[str, Any]:
    saved: dict[str, Any] = json.loads((directory / DEPLOYMENT_FILE).read_text())
    return saved


def open_system(directory: Path) -> System:
    saved = read_deployment(directory)
    deployment = Deployment(
        Layout(saved["hosts"]),
        directory.resolve(),
        Path(saved["data_root"]),
        saved["server_settings"],
        saved["broker_heap"],
    )
    return SYSTEMS[saved["system"]](deployment)


def execute_command(command: list[str]) -> NoReturn:
    """Replaces this process, so that its pid is the one to signal and to sample."""
    os.execvp(command[0], command)


def parse_hosts(options: argparse.Namespace, name: str) -> dict[str, list[str]]:
    return {
        region: getattr(options, f"{name}_{region}").replace(",", " ").split() for region in REGIONS
    }


def configure_cluster(options: argparse.Namespace) -> None:
    workload = Workload(options.workload, options.overrides, options.set)
    hosts, client_hosts = parse_hosts(options, "hosts"), parse_hosts(options, "client_hosts")
    if len({len(names) for names in client_hosts.values()}) > 1:
        raise ValueError(f"the client hosts are {client_hosts}; expected equally many per region")
    layout = Layout(hosts)
    options.dir.mkdir(parents=True, exist_ok=True)
    if any(options.dir.iterdir()):
        raise FileExistsError(f"--dir {options.dir} is not empty")
    saved = {
        "system": options.system,
        "hosts": hosts,
        "client_hosts": client_hosts,
        "data_root": str(options.data_root.absolute()),
        "server_settings": workload.get_server_settings(),
        "broker_heap": options.broker_heap,
    }
    (options.dir / DEPLOYMENT_FILE).write_text(json.dumps(saved, indent=2))
    system = open_system(options.dir)
    system.write_configuration()
    Load(system).write_workload(workload)
    for node in layout.list_nodes():
        print(f"{node.host}: --region {node.region} --name {node.name} (id {node.node_id})")


def run_machine(options: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    client_hosts = read_deployment(options.dir)["client_hosts"]
    run = MachineRun(open_system(options.dir), client_hosts, options.host, options.output_dir)
    sys.exit(0 if run.run_workload(options.start_epoch_s) else 1)


def run_node(options: argparse.Namespace) -> None:
    system = open_system(options.dir)
    node = system.deployment.layout.get_node(options.region, options.name)
    system.prepare_node(node, options.new_cluster)
    execute_command(system.build_command(node))


def create_topics(options: argparse.Namespace) -> None:
    load = Load(open_system(options.dir))
    load.wait_for_brokers([])
    execute_command(load.build_create_topics_command())


def run_shard(options: argparse.Namespace) -> None:
    execute_command(
        Load(open_system(options.dir)).build_shard_command(
            options.region,
            options.index,
            options.shards_per_region,
            options.start_epoch_s,
            options.output_dir,
        )
    )


def write_report(options: argparse.Namespace) -> None:
    merge_records(read_deployment(options.dir)["system"], options.output_dir)
    execute_command(
        Load(open_system(options.dir)).build_report_command(options.output_dir, options.report)
    )


def sample_processes(options: argparse.Namespace) -> None:
    sleep_until(options.start_epoch_s)
    for pid in options.pids:
        if read_process_usage(pid) is None:
            raise ProcessLookupError(f"no process has pid {pid}")
    print(
        json.dumps(measure_usage(lambda: {"servers": options.pids}, time.time() + options.seconds))
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("--dir", type=Path, required=True, help="configuration; copy it everywhere")

    command = commands.add_parser("configure", parents=[shared], help="write the configuration")
    command.set_defaults(function=configure_cluster)
    command.add_argument("system", choices=SYSTEMS)
    command.add_argument("workload", type=Path)
    for region in REGIONS:
        command.add_argument(f"--hosts-{region}", required=True, metavar="CONTROLLER,BROKER,...")
        command.add_argument(f"--client-hosts-{region}", default="", help="one per load shard")
    command.add_argument("--data-root", type=Path, required=True, help="on the nodes' machines")
    command.add_argument("--broker-heap", default="3g")
    command.add_argument("--overrides", type=Path, action="append", default=[], metavar="FILE")
    command.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")

    command = commands.add_parser(
        "run", parents=[shared], help="run one machine's nodes, load shards and faults"
    )
    command.set_defaults(function=run_machine)
    command.add_argument("--host", required=True, help="this machine, as configured")
    command.add_argument("--start-epoch-s", type=int, required=True, help="start of the warm-up")
    command.add_argument("--output-dir", type=Path, required=True)

    command = commands.add_parser("node", parents=[shared], help="run one broker or controller")
    command.set_defaults(function=run_node)
    command.add_argument("--region", choices=REGIONS, required=True)
    command.add_argument("--name", required=True, help="'controller', or a broker's 0-based index")
    command.add_argument("--new-cluster", action="store_true", help="only at the first start")

    command = commands.add_parser("create-topics", parents=[shared], help="create the topics")
    command.set_defaults(function=create_topics)

    command = commands.add_parser("shard", parents=[shared], help="run one load shard")
    command.set_defaults(function=run_shard)
    command.add_argument("--region", choices=REGIONS, required=True)
    command.add_argument("--index", type=int, default=0)
    command.add_argument("--shards-per-region", type=int, default=1)
    command.add_argument("--start-epoch-s", type=int, required=True, help="start of the warm-up")
    command.add_argument("--output-dir", type=Path, required=True)

    command = commands.add_parser("report", parents=[shared], help="merge the shards' outputs")
    command.set_defaults(function=write_report)
    command.add_argument("--output-dir", type=Path, required=True)
    command.add_argument("--report", type=Path, required=True)

    command = commands.add_parser("sample", help="print the cores and peak RSS of processes")
    command.set_defaults(function=sample_processes)
    command.add_argument("pids", type=int, nargs="+", metavar="PID")
    command.add_argument("--start-epoch-s", type=float, default=0, help="default: now")
    command.add_argument("--seconds", type=float, required=True)
    return parser.parse_args()


if __name__ == "__main__":
    try:
        parsed_options = parse_options()
        parsed_options.function(parsed_options)
    except (OSError, ValueError, subprocess.SubprocessError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
