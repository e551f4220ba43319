"""librdkafka must list each group once, also just after a broker's restart. --control restarts nothing."""

import contextlib
import time

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from lib.acceptance import Cluster, require, wait_until
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario

GROUP_COUNT = 10


def find_violation(cluster: Cluster) -> str | None:
    bootstrap = cluster.get_region("a")["bootstrap"]
    cluster.run_command("topic", "create", "scans", "--partitions", 1)
    connection = Connection(bootstrap)
    for index in range(GROUP_COUNT):
        wait_until(
            lambda: connection.commit_offset(f"group-{index}", "scans", 0) == 0,
            30,
            "a commit succeeds",
        )
    if IS_CONTROL:
        time.sleep(20)
    else:
        cluster.run_command("broker", "restart", 2)
    admin = AdminClient({"bootstrap.servers": bootstrap, "log_level": 0})
    lengths = set()
    for _ in range(10):
        with contextlib.suppress(KafkaException):
            lengths.add(len(admin.list_groups(timeout=5)))
        time.sleep(0.3)
    require(lengths, "no listing succeeded")
    return (
        None
        if lengths == {GROUP_COUNT}
        else f"listings of {GROUP_COUNT} groups had the lengths {sorted(lengths)}"
    )


run_scenario(find_violation)
