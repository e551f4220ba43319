"""An eviction must not skip records of a partition whose committed offset is below its log start.

Each group of two default librdkafka 2.13 members has committed offset 0 of four partitions, whose
first record has since been deleted, as by retention while the group was stopped. The members reset
to the end, and commit only partition 0, because the others are idle. Region c is cut off for 10 s,
and each partition gets a record then. With --control the committed offsets equal the log start.
There are several groups, because a returned member's last Fetch response can hide the skip.
"""

import json
import subprocess
import time

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

GROUP_IDS = [f"readers-{index}" for index in range(8)]
PARTITION_INDEXES = range(4)
CUT_S = 10


def start_member(cluster: Cluster, bootstrap: str, group_id: str, region: str) -> subprocess.Popen:
    with (
        (cluster.directory / f"{group_id}-{region}.out").open("w") as output,
        (cluster.directory / f"{group_id}-{region}.err").open("w") as error_output,
    ):
        command = [".build/clients/tools/bin/kcat", "-b", bootstrap, "-u", "-G", group_id, "input"]
        return subprocess.Popen(command, stdout=output, stderr=error_output)


def read_output(cluster: Cluster, group_id: str, suffix: str) -> list[str]:
    return [(cluster.directory / f"{group_id}-{region}.{suffix}").read_text() for region in "ac"]


def has_balanced_assignment(cluster: Cluster, group_id: str) -> bool:
    latest = [text.rpartition("assigned: ")[2] for text in read_output(cluster, group_id, "err")]
    return all(text.partition("\n")[0].count("input [") == 2 for text in latest)


def delete_all_records(cluster: Cluster, bootstrap: str) -> None:
    path = cluster.directory / "offsets.json"
    offsets = [{"topic": "input", "partition": index, "offset": -1} for index in PARTITION_INDEXES]
    path.write_text(json.dumps({"version": 1, "partitions": offsets}))
    tool = ["-cp", ".build/clients/kafka/*", "org.apache.kafka.tools.DeleteRecordsCommand"]
    options = ["--bootstrap-server", bootstrap, "--offset-json-file", path]
    subprocess.run([find_java(), *tool, *options], capture_output=True, check=True)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "input", "--partitions", len(PARTITION_INDEXES))
    bootstraps = {region: cluster.get_region(region)["bootstrap"] for region in "abc"}
    config = {"bootstrap.servers": bootstraps["b"], "log_level": 0}
    producer = Producer({**config, "enable.idempotence": True})
    observers = [Consumer({**config, "group.id": group_id}) for group_id in GROUP_IDS]

    def produce_values(prefix: str, indexes: range) -> set[str]:
        for index in indexes:
            producer.produce("input", f"{prefix}-{index}", partition=index)
        require(producer.flush(30) == 0, "the input was not written")
        return {f"{prefix}-{index}" for index in indexes}

    def have_all_committed() -> bool:
        produce_values("warm-up", range(1))
        return all(
            observer.committed([TopicPartition("input", 0)], 30)[0].offset > 1
            for observer in observers
        )

    produce_values("history", PARTITION_INDEXES)
    for observer in observers:
        offsets = [TopicPartition("input", index, int(IS_CONTROL)) for index in PARTITION_INDEXES]
        observer.commit(offsets=offsets, asynchronous=False)
    delete_all_records(cluster, bootstraps["b"])
    members = [
        start_member(cluster, bootstraps[region], group_id, region)
        for group_id in GROUP_IDS
        for region in "ac"
    ]
    try:
        wait_until(
            lambda: all(has_balanced_assignment(cluster, group_id) for group_id in GROUP_IDS),
            60,
            "each member has two partitions",
        )
        time.sleep(3)
        wait_until(have_all_committed, 60, "each group has committed partition 0")
        cluster.run_command("local", "isolate", "c")
        expected = produce_values("first", PARTITION_INDEXES)
        time.sleep(CUT_S)
        cluster.run_command("local", "heal")
        time.sleep(15)
    finally:
        for member in members:
            member.kill()
    skipped = {
        group_id: sorted(missing)
        for group_id in GROUP_IDS
        if (missing := expected - set(" ".join(read_output(cluster, group_id, "out")).split()))
    }
    return f"{len(skipped)} of {len(GROUP_IDS)} groups have skipped: {skipped}" if skipped else None


run_scenario(find_violation, "--brokers-per-region", 1)
