"""An isolated Connect worker must stop its task before another region's worker starts it.

A file source runs in region c, which is cut off for 25 s. --control omits the cut.
"""

import contextlib
import time

from lib.acceptance import Cluster, require, wait_until
from lib.connect import NO_REBALANCE_DELAY, call_worker, find_free_port, get_log_path, start_worker
from lib.scenario import IS_CONTROL, run_scenario

LINE_COUNT = 25


def list_event_times_s(cluster: Cluster, region: str, event: str) -> list[float]:
    lines = get_log_path(cluster, region).read_text().splitlines()
    return [int(line.split()[0]) / 1000 for line in lines if line.endswith(f"{event} task file-0")]


def start_ready_worker(cluster: Cluster, region: str, workers: contextlib.ExitStack) -> int:
    """Returns the port of its REST API."""
    port = find_free_port()
    workers.callback(start_worker(cluster, region, port, NO_REBALANCE_DELAY).kill)
    wait_until(lambda: call_worker(port, "GET", "/health"), 120, f"worker {region} is ready")
    return port


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "lines", "--partitions", 1)
    path = cluster.directory / "input.txt"
    config = {"connector.class": "FileStreamSource", "topic": "lines", "file": str(path)}
    with contextlib.ExitStack() as workers, path.open("w", buffering=1) as source:
        port = start_ready_worker(cluster, "c", workers)
        require(call_worker(port, "PUT", "/connectors/file/config", config), "no connector")
        wait_until(lambda: list_event_times_s(cluster, "c", "Creating"), 60, "the task runs")
        start_ready_worker(cluster, "a", workers)
        require(not list_event_times_s(cluster, "a", "Creating"), "the task moved before the cut")
        if not IS_CONTROL:
            cluster.run_command("local", "isolate", "c")
        cut_time_s = time.time()
        for index in range(LINE_COUNT):
            print(index, file=source)
            time.sleep(1)
        stored_count = len(set(cluster.consume_lines("a", "lines")))
    if stored_count != LINE_COUNT:
        return f"{stored_count} of {LINE_COUNT} lines were stored"
    start_s, stop_s = (
        min(
            (
                at_s - cut_time_s
                for at_s in list_event_times_s(cluster, *event)
                if at_s > cut_time_s
            ),
            default=float("inf"),
        )
        for event in (("a", "Creating"), ("c", "Stopping"))
    )
    timing = (
        f"region c stopped the task after {stop_s:.1f} s, and a started it after {start_s:.1f} s"
    )
    print(timing)
    return timing if start_s < stop_s else None


run_scenario(find_violation, "--brokers-per-region", 2)
