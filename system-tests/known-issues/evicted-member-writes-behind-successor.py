"""An evicted member's queued output must not be stored behind its successor's.

Two instances copy a counter, each with kcat 2.13 as its consumer. The owner's region is cut off for
10 s just after it has read some values. --control omits the cut.
"""

import subprocess
import time
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

CUT_S = 10


class Instance:
    def __init__(self, cluster: Cluster, region: str) -> None:
        bootstrap = cluster.get_region(region)["bootstrap"]
        self.path: Path = cluster.directory / f"{region}.out"
        self.producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True})
        self.copied_count = 0
        with self.path.open("w") as output:
            self.consumer = subprocess.Popen(
                [".build/clients/tools/bin/kcat", "-b", bootstrap, "-u", "-G", "copy", "input"],
                stdout=output,
                stderr=subprocess.DEVNULL,
            )

    def read_values(self) -> list[str]:
        return self.path.read_text().split()

    def copy_values(self) -> None:
        for value in self.read_values()[self.copied_count :]:
            self.producer.produce("output", value)
            self.copied_count += 1


def find_violation(cluster: Cluster) -> str | None:
    for topic in "input", "output":
        cluster.run_command("topic", "create", topic, "--partitions", 1)
    source = Producer({"bootstrap.servers": cluster.get_region("b")["bootstrap"]})
    instances = {"a": Instance(cluster, "a"), "c": Instance(cluster, "c")}
    counter = 0

    def send_value() -> bool:
        nonlocal counter
        counter += 1
        source.produce("input", str(counter))
        require(source.flush(30) == 0, "the input was not written")
        time.sleep(1)
        return any(str(counter) in instance.read_values() for instance in instances.values())

    try:
        for _ in range(10):
            wait_until(send_value, 60, "an instance reads the input")
        owner = next(name for name, each in instances.items() if str(counter) in each.read_values())
        if not IS_CONTROL:
            cluster.run_command("local", "isolate", owner)
        for _ in range(CUT_S):
            for instance in instances.values():
                instance.copy_values()
            send_value()
        cluster.run_command("local", "heal")
        wait_until(send_value, 60, "an instance reads the input")
        for instance in instances.values():
            require(instance.producer.flush(60) == 0, "the output was not written")
    finally:
        for instance in instances.values():
            instance.consumer.kill()
    values = [int(value) for value in cluster.consume_lines("b", "output")]
    if values[-1] == max(values):
        return None
    return f"the output has reached {max(values)}, and ends with {values[-1]}"


run_scenario(find_violation, "--brokers-per-region", 1)
