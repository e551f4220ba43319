"""An at-least-once Streams count must not count fewer records than its input has.

One instance runs in region a and one in region c, which is cut off until the first has taken over
after session.timeout.ms (45 s). --control ends the cut after 20 s.
"""

import collections
import subprocess
import threading
import time
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

KEY_COUNT = 40


def start_instance(cluster: Cluster, region: str) -> subprocess.Popen[bytes]:
    source = Path(__file__).resolve().with_suffix(".d") / "KeyCounter.java"
    with open(cluster.directory / f"{region}.out", "w") as output:
        return subprocess.Popen(
            [
                find_java(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                ".build/clients/streams/*",
                source,
                cluster.get_region(region)["bootstrap"],
                cluster.directory / f"state-{region}",
            ],
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=subprocess.DEVNULL,
        )


def read_events(cluster: Cluster, region: str, kind: str, start_s: float = 0) -> dict[str, float]:
    """Returns the time of each key's last event after start_s."""
    rows = [line.split() for line in (cluster.directory / f"{region}.out").read_text().splitlines()]
    return {
        row[2]: int(row[0]) / 1000
        for row in rows
        if len(row) > 2 and row[1] == kind and int(row[0]) / 1000 > start_s
    }


def find_violation(cluster: Cluster) -> str | None:
    for topic in "scans", "counts":
        cluster.run_command("topic", "create", topic, "--partitions", 4)
    producer = Producer(
        {"bootstrap.servers": cluster.get_region("b")["bootstrap"], "enable.idempotence": True}
    )
    stop_event = threading.Event()

    def produce_rounds() -> None:
        while not stop_event.wait(0.5):
            for index in range(KEY_COUNT):
                producer.produce("scans", "scan", f"shipment-{index}")
            producer.flush(60)

    instances = [start_instance(cluster, region) for region in "ac"]
    try:
        writer = threading.Thread(target=produce_rounds, daemon=True)
        writer.start()
        wait_until(
            lambda: read_events(cluster, "c", "flushed"),
            150,
            "the instance in region c has committed",
        )
        # The cut starts shortly before its next commit (commit.interval.ms is 30 s).
        time.sleep(max(0.0, max(read_events(cluster, "c", "flushed").values()) + 26 - time.time()))
        cluster.run_command("local", "isolate", "c")
        cut_s = time.time()
        time.sleep(20)
        stop_event.set()
        writer.join()
        if not IS_CONTROL:
            wait_until(
                lambda: len(read_events(cluster, "a", "flushed", cut_s)) == KEY_COUNT,
                90,
                "region a has committed every key",
            )
            time.sleep(1)
        cluster.run_command("local", "heal")
        time.sleep(20)
        require(all(instance.poll() is None for instance in instances), "an instance has exited")
        for instance in instances:
            instance.communicate(timeout=60)
    finally:
        stop_event.set()
        for instance in instances:
            instance.kill()
    expected = collections.Counter(cluster.consume_lines("b", "scans", "%k"))
    counts = dict(line.split() for line in cluster.consume_lines("b", "counts", "%k %s"))
    low_count = sum(int(counts[key]) < count for key, count in expected.items())
    return f"the last count of {low_count} of {KEY_COUNT} keys is too low" if low_count else None


run_scenario(find_violation, "--brokers-per-region", 1)
