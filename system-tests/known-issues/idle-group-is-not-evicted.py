"""A group without transactions, whose partitions all have offsets, must be taken over within 15 s.

Two default librdkafka 2.13 members, in regions a and c, start on a topic of one partition whose end
an administrator has committed. The owner's region is cut off before the next record arrives.
With --control the owner has consumed and committed one record before the cut. With --redeployed
an earlier member has committed the end.
"""

import subprocess
import sys
import time

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

MAX_WAIT_S = 15


def start_member(cluster: Cluster, region: str) -> subprocess.Popen[bytes]:
    bootstrap = cluster.get_region(region)["bootstrap"]
    with (cluster.directory / f"{region}.out").open("w") as output:
        return subprocess.Popen(
            [".build/clients/tools/bin/kcat", "-b", bootstrap, "-u", "-G", "readers", "input"],
            stdout=output,
            stderr=subprocess.STDOUT,
        )


def read_output(cluster: Cluster, region: str) -> str:
    return (cluster.directory / f"{region}.out").read_text()


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "input", "--partitions", 1)
    config = {"bootstrap.servers": cluster.get_region("b")["bootstrap"], "log_level": 0}
    producer = Producer({**config, "enable.idempotence": True})
    observer = Consumer({**config, "group.id": "readers"})

    def produce_value(value: str) -> None:
        producer.produce("input", value)
        require(producer.flush(30) == 0, f"the value {value} was not written")

    produce_value("history")
    if "--redeployed" in sys.argv:
        options = ("-X", "auto.offset.reset=earliest", "-c", 1, "-G", "readers", "input")
        require(cluster.run_kcat("b", *options).stdout == "history\n", "the member has not read")
    else:
        observer.commit(offsets=[TopicPartition("input", 0, 1)], asynchronous=False)
    members = [start_member(cluster, region) for region in "ac"]
    try:
        wait_until(
            lambda: all("assigned:" in read_output(cluster, region) for region in "ac"),
            60,
            "both members have joined",
        )
        time.sleep(6)
        is_owned_by_a = "input [0]" in read_output(cluster, "a").rpartition("assigned:")[2]
        owner, survivor = "ac" if is_owned_by_a else "ca"
        if IS_CONTROL:
            produce_value("warm-up")
            wait_until(
                lambda: observer.committed([TopicPartition("input", 0)], 30)[0].offset == 2,
                30,
                "the owner has committed",
            )
        cluster.run_command("local", "isolate", owner)
        start_s = time.monotonic()
        produce_value("after-cut")
        wait_until(lambda: "after-cut" in read_output(cluster, survivor), 90, "the takeover")
        wait_s = time.monotonic() - start_s
    finally:
        for member in members:
            member.kill()
    print(f"the takeover took {wait_s:.1f} s")
    return f"the survivor got the record after {wait_s:.0f} s" if wait_s > MAX_WAIT_S else None


run_scenario(find_violation, "--brokers-per-region", 1)
