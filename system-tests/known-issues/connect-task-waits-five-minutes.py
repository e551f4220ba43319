"""With one region cut off, distributed Kafka Connect must read again within 15 s.

Three workers, one per region, run three file sinks. --control sets scheduled.rebalance.max.delay.ms=0.
"""

import subprocess
import time
from pathlib import Path

from lib.acceptance import Cluster, require, wait_until
from lib.connect import NO_REBALANCE_DELAY, call_worker, find_free_port, start_worker
from lib.scenario import IS_CONTROL, run_scenario

SINK_NAMES = ["sink-0", "sink-1", "sink-2"]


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
            workers.append(
                start_worker(cluster, region, port, NO_REBALANCE_DELAY if IS_CONTROL else {})
            )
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
