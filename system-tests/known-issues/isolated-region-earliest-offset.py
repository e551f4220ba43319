"""A cut-off region must not name a deleted offset as the earliest. --control omits the cut."""

import time

from lib.acceptance import Cluster, require
from lib.kafka_wire import Connection, encode_batch
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
EARLIEST_TIMESTAMP = -2
NEW_START_OFFSET = 250


def produce_batches(writer: Connection) -> None:
    batch = encode_batch([b"value"] * 100)
    require(
        all(writer.produce_batch(TOPIC, batch).error_code == 0 for _ in range(5)), "produce failed"
    )


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    cluster.wait_until_in_sync(60)
    writer, reader = (Connection(cluster.get_region(region)["bootstrap"]) for region in "ac")
    produce_batches(writer)
    time.sleep(1)
    if not IS_CONTROL:
        cluster.run_command("local", "isolate", "c")
    time.sleep(5)
    produce_batches(writer)
    require(
        writer.delete_records(TOPIC, NEW_START_OFFSET) == (NEW_START_OFFSET, 0),
        "DeleteRecords failed",
    )
    time.sleep(5)
    for timestamp in (EARLIEST_TIMESTAMP, 0):
        error_code, _, offset = reader.list_offset(TOPIC, timestamp)
        if error_code == 0 and offset != NEW_START_OFFSET:
            return f"region c names offset {offset}, but the log starts at {NEW_START_OFFSET}"
    return None


run_scenario(find_violation, "--brokers-per-region", 1)
