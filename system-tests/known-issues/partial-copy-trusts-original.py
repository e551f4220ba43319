"""A restored copy of two regions must not connect to the original after a controller has moved.

The copy's other nodes restart with a configuration that has that controller's previous address.
The operator runs `restore --new-cluster` only if a node asks for it.
--control restarts them with the current configuration.
"""

import contextlib
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

MOVED_ID = 1002
OTHER_IDS = (1001, 1, 2)
JVM_ENVIRONMENT = {"STRETCHLOG_JVM_OPTIONS": "-Xmx384m -XX:TieredStopAtLevel=1"}


def derive_host(host: str) -> str:
    return re.sub(r"\d+$", lambda match: str(int(match[0]) % 254 + 1), host)


@contextlib.contextmanager
def start_node(config: Path, node_id: int) -> Iterator[subprocess.Popen[bytes]]:
    role = "controller" if node_id > 1000 else "broker"
    with (config.parent / "nodes.log").open("a") as log:
        process = subprocess.Popen(
            ["bin/stretchlog", "run", role, "--config", config, "--id", str(node_id)],
            stdout=log,
            stderr=log,
            env=os.environ | JVM_ENVIRONMENT,
        )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def run_copy(moved_config: Path, other_config: Path) -> None:
    with contextlib.ExitStack() as stack:
        controller = stack.enter_context(start_node(moved_config, MOVED_ID))
        for node_id in OTHER_IDS:
            stack.enter_context(start_node(other_config, node_id))
        with contextlib.suppress(subprocess.TimeoutExpired):
            controller.wait(35)


def find_violation(cluster: Cluster) -> str | None:
    host = cluster.get_region("a")["bootstrap"].split(":")[0]
    copy_host = derive_host(host)
    cluster.run_command("local", "down")
    directory = cluster.directory / "copy"
    # Region c is not restored, so the runbook has the files `origin` deleted.
    shutil.copytree(
        cluster.directory / "cluster", directory, ignore=shutil.ignore_patterns("origin")
    )
    cluster.run_command("local", "up")
    config, moved_config = directory / "cluster.yaml", directory / "moved.yaml"
    text = re.sub(r" *cross_region_proxy:.*\n", "", config.read_text()).replace(host, copy_host)
    config.write_text(text)
    run_copy(config, config)
    if "restore --new-cluster" in (directory / "nodes.log").read_text():
        command = ["bin/stretchlog", "restore", "--new-cluster", f"--config={config}"]
        subprocess.run(command, check=True)
        text = config.read_text()
        run_copy(config, config)
    entry = f'id: {MOVED_ID}\n      host: "{copy_host}"'
    require(entry in text, f"{config} has no entry {entry!r}")
    moved_config.write_text(text.replace(entry, entry.replace(copy_host, derive_host(copy_host))))

    run_copy(moved_config, config)
    cluster.run_command("local", "kill-region", "a")
    run_copy(moved_config, moved_config if IS_CONTROL else config)

    log_text = (directory / "nodes.log").read_text()
    peer_hosts = re.findall(r"has a \w+ session with .*?(127[\d.]+):", log_text)
    require(derive_host(copy_host) in peer_hosts, "the moved controller had no session")
    return f"{peer_hosts.count(host)} sessions with the original" if host in peer_hosts else None


run_scenario(find_violation, "--brokers-per-region", 1)
