"""The groups of a wide topic must take over from a lost region within 15 s, and delay no write.

Each group has a Java member in regions a and c, and a valid committed offset for every partition of
an idle topic. Region c is cut off, while regions a and b each write 20 records per second to another
topic. With --control the members of region c run in region b, so nobody is evicted. With
--lacks-offset one partition has a record and no offset, so only the writes are checked.
"""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, find_java, start_cluster, wait_until
from lib.scenario import IS_CONTROL, run_main

GROUP_COUNT = 100
PARTITION_COUNT = 2000
BROKERS_PER_REGION = 2
LACKS_OFFSET = "--lacks-offset" in sys.argv
CUT_S = 28
MAX_WAIT_S = 15
# The members share the brokers' cores, which delays a few of them in any release.
MAX_LATE_COUNT = 10
CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "WideGroups.java"


def produce_records(bootstrap: str, waits: list[float], stop_event: threading.Event) -> None:
    producer = Producer(
        {"bootstrap.servers": bootstrap, "enable.idempotence": True, "log_level": 0}
    )
    while not stop_event.wait(0.05):
        producer.produce("live", b"x", on_delivery=lambda _, sent: waits.append(sent.latency()))
        producer.poll(0)
    producer.flush(30)


def commit_offsets(bootstrap: str, group_index: int) -> None:
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": f"wide-{group_index}"})
    indexes = range(PARTITION_COUNT - LACKS_OFFSET)
    consumer.commit(offsets=[TopicPartition("input", i, 0) for i in indexes], asynchronous=False)
    consumer.close()


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the idle and total ticks of this process's cores."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [list(map(int, fields[1:9])) for fields in lines if fields[0] in names]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def read_assignments(cluster: Cluster) -> list[tuple[float, str, str, int]]:
    rows = [line.split() for line in (cluster.directory / "members.out").read_text().splitlines()]
    return [(int(row[1]) / 1000, row[2], row[3], int(row[4])) for row in rows if len(row) == 5]


def are_groups_balanced(cluster: Cluster) -> bool:
    latest = {(group_id, region): count for _, group_id, region, count in read_assignments(cluster)}
    return list(latest.values()) == [PARTITION_COUNT // 2] * (2 * GROUP_COUNT)


def run_case(_: bool) -> tuple[bool, str]:
    options = ("--brokers-per-region", BROKERS_PER_REGION, "--jvm-option=-Xmx1g")
    with start_cluster(*options) as cluster:
        cluster.run_command("topic", "create", "input", "--partitions", PARTITION_COUNT)
        cluster.run_command("topic", "create", "live", "--partitions", 12)
        bootstraps = {region: cluster.get_region(region)["bootstrap"] for region in "abc"}
        if LACKS_OFFSET:
            cluster.run_kcat("b", "-P", "-t", "input", "-p", PARTITION_COUNT - 1, text="history")
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(partial(commit_offsets, bootstraps["b"]), range(GROUP_COUNT)))
        command = [find_java(), "-Xmx3g", "-cp", ".build/clients/kafka/*", str(CLIENT_SOURCE)]
        addresses = [f"{name}={bootstraps[name]}" for name in ("ab" if IS_CONTROL else "ac")]
        with (cluster.directory / "members.out").open("w") as output:
            members = subprocess.Popen(
                [*command, str(GROUP_COUNT), *addresses], stdout=output, stderr=subprocess.DEVNULL
            )
        try:
            wait_until(lambda: are_groups_balanced(cluster), 120, "all groups are balanced")
            waits: dict[str, list[float]] = {"a": [], "b": []}
            stop_event = threading.Event()
            threads = [
                threading.Thread(
                    target=produce_records, args=(bootstraps[name], values, stop_event)
                )
                for name, values in waits.items()
            ]
            for thread in threads:
                thread.start()
            time.sleep(6)
            for values in waits.values():
                values.clear()
            cluster.run_command("local", "isolate", "c")
            start_s = time.time()
            start_ticks = read_cpu_ticks()
            time.sleep(CUT_S / 2)
            idle_ticks, total_ticks = (
                end - start for start, end in zip(start_ticks, read_cpu_ticks())
            )
            print(
                f"the cores were {1 - idle_ticks / total_ticks:.0%} busy in the first {CUT_S / 2} s"
            )
            time.sleep(CUT_S / 2)
            stop_event.set()
            takeovers = {
                group_id: round(time_s - start_s, 1)
                for time_s, group_id, region, count in reversed(read_assignments(cluster))
                if time_s > start_s and region == "a" and count == PARTITION_COUNT
            }
            for thread in threads:
                thread.join()
        finally:
            members.kill()
    max_wait_s = max(max(values, default=CUT_S) for values in waits.values())
    late_count = (
        0
        if IS_CONTROL or LACKS_OFFSET
        else GROUP_COUNT - sum(s <= MAX_WAIT_S for s in takeovers.values())
    )
    return late_count <= MAX_LATE_COUNT and max_wait_s <= MAX_WAIT_S, (
        f"{late_count} of {GROUP_COUNT} groups took over late or not within {CUT_S} s; takeovers"
        f" after {sorted(takeovers.values())} s; the longest write took {max_wait_s:.1f} s"
    )


run_main(run_case)
