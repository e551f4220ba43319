"""A drain must duplicate no record of librdkafka without idempotence, even beside a slow disk.

First the draining broker's disk is slow. Then the other broker becomes degraded by its disk while
the draining one still serves. With --control no disk is slow. strace must be allowed to attach.
"""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, require, wait_until
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL, run_scenario

SLOW_DELAY_MS, DEGRADED_DELAY_MS = 70, 300
DEGRADED_DURATION_S = 30
WRITE_CALLS = "fsync,fdatasync,pwrite64"
# In production, the refresh during a drain is caused by an error of any partition.
FREQUENT_REFRESH = {"topic.metadata.refresh.interval.ms": 200, "metadata.max.age.ms": 900_000}


@contextlib.contextmanager
def delay_writes(pid: int, delay_ms: int) -> Iterator[None]:
    if IS_CONTROL:
        yield
        return
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(pid), f"-etrace={WRITE_CALLS}"]
    with subprocess.Popen([*command, f"-einject={WRITE_CALLS}:delay_enter={delay_ms}ms"]) as strace:
        try:
            time.sleep(2)
            require(strace.poll() is None, f"strace cannot attach to process {pid}")
            yield
        finally:
            strace.kill()


def is_listed(broker_id: int, address: str) -> bool:
    producer = Producer({"bootstrap.servers": address, "log_level": 0})
    return broker_id in producer.list_topics(timeout=30).brokers


def count_duplicates(cluster: Cluster, topic: str, is_own_disk_slow: bool) -> int:
    cluster.run_command("topic", "create", topic, "--partitions", PARTITION_COUNT)
    cluster.wait_until_in_sync(60)
    region = cluster.get_region("a")
    draining, other = region["brokers"] if is_own_disk_slow else reversed(region["brokers"])
    settings = {"bootstrap.servers": region["bootstrap"], **FREQUENT_REFRESH}
    with (
        ThreadPoolExecutor() as executor,
        run_producers(topic, settings, 0.01) as sent_values,
        contextlib.ExitStack() as faults,
    ):
        time.sleep(10)
        if is_own_disk_slow:
            faults.enter_context(delay_writes(draining["pid"], SLOW_DELAY_MS))
        restart = executor.submit(
            cluster.run_command, "broker", "restart", draining["id"], "--timeout", "180s"
        )
        if not is_own_disk_slow:
            wait_until(lambda: not is_listed(draining["id"], other["address"]), 180, "the drain")
            faults.enter_context(delay_writes(other["pid"], DEGRADED_DELAY_MS))
            # The gate withdraws the permit while no other broker could serve the region.
            time.sleep(DEGRADED_DURATION_S)
            faults.close()
        wait_until(lambda: not Path(f"/proc/{draining['pid']}").exists(), 180, "the broker's exit")
    restart.result()
    return count_anomalies(sent_values, cluster.consume_lines("b", topic)).duplicate_count


def find_violation(cluster: Cluster) -> str | None:
    own_count = count_duplicates(cluster, "own-disk", is_own_disk_slow=True)
    other_count = count_duplicates(cluster, "other-disk", is_own_disk_slow=False)
    if not own_count and not other_count:
        return None
    return f"{own_count} duplicates with its own disk slow, {other_count} with the other broker's"


run_scenario(find_violation, "--set", "controller.client_drain_ms=8000")
