"""With one region cut off, distributed Kafka Connect must read again within 15 s.

Three workers, one per region, run three file sinks. --control sets scheduled.rebalance.max.delay.ms=0.
"""

import json
import socket
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

SINK_NAMES = ["sink-0", "sink-1", "sink-2"]


def call_worker(port: int, method: str, path: str, body: dict[str, str] | None = None) -> Any:
    """Returns the parsed response, or None after an error."""
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}{path}",
        body and json.dumps(body).encode(),
        {"Content-Type": "application/json"},
        method=method,
    )
    try:
        return json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20)
        )
    except OSError:
        return None


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def start_worker(cluster: Cluster, region: str, port: int) -> subprocess.Popen[bytes]:
    settings = {
        "bootstrap.servers": cluster.get_region(region)["bootstrap"],
        "group.id": "connect",
        "listeners": f"http://127.0.0.1:{port}",
        "plugin.discovery": "service_load",
        **{f"{name}.storage.topic": f"connect-{name}" for name in ("config", "offset", "status")},
        **{
            f"{name}.converter": "org.apache.kafka.connect.storage.StringConverter"
            for name in ("key", "value")
        },
        **({"scheduled.rebalance.max.delay.ms": "0"} if IS_CONTROL else {}),
    }
    path = cluster.directory / f"worker-{region}.properties"
    path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
    return subprocess.Popen(
        [
            find_java(),
            "-Xmx384m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-cp",
            ".build/clients/kafka/*",
            "org.apache.kafka.connect.cli.ConnectDistributed",
            path,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def find_task_ports(port: int) -> set[int]:
    statuses = call_worker(port, "GET", "/connectors?expand=status") or {}
    return {
        int(task["worker_id"].rsplit(":", 1)[1])
        for entry in statuses.values()
        for task in entry["status"]["tasks"]
        if task["state"] == "RUNNING"
    }


def have_all_sinks_read(directory: Path, value: str) -> bool:
    return all(
        (directory / name).exists() and value in (directory / name).read_text()
        for name in SINK_NAMES
    )


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "scans", "--partitions", 1)
    ports = {region: find_free_port() for region in "abc"}
    workers: list[subprocess.Popen[bytes]] = []
    try:
        # The first worker becomes the leader.
        for region, port in ports.items():
            workers.append(start_worker(cluster, region, port))
            wait_until(
                lambda: call_worker(port, "GET", "/health"),
                120,
                f"the worker in region {region} is ready",
            )
        for name in SINK_NAMES:
            config = {
                "connector.class": "org.apache.kafka.connect.file.FileStreamSinkConnector",
                "topics": "scans",
                "file": str(cluster.directory / name),
            }
            wait_until(
                lambda: call_worker(ports["a"], "PUT", f"/connectors/{name}/config", config),
                60,
                f"{name} exists",
            )
        wait_until(
            lambda: find_task_ports(ports["a"]) == set(ports.values()),
            90,
            "each worker runs a task",
        )
        require(cluster.produce_lines("a", "scans", ["before"]), "the first write failed")
        wait_until(
            lambda: have_all_sinks_read(cluster.directory, "before"),
            60,
            "the sinks read the first record",
        )
        cluster.run_command("local", "isolate", "c")
        cut_time = time.time()
        require(cluster.produce_lines("a", "scans", ["after"]), "the second write failed")
        while not have_all_sinks_read(cluster.directory, "after") and time.time() < cut_time + 20:
            time.sleep(0.2)
        wait_s = time.time() - cut_time
        return f"a sink read nothing for at least {wait_s:.0f} s" if wait_s > 15 else None
    finally:
        for worker in workers:
            worker.kill()


run_scenario(find_violation, "--brokers-per-region", 1)
