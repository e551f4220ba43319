"""A Java producer's records must be stored once although a held batch's retry is refused.

These are the client's requests. An isolated gateway holds two batches, and the client's close is
lost. At another gateway, the first has become too old, so the client renumbers the second in a new
epoch. The isolation ends before it does. With --control it ends afterwards.
"""

import time

from lib.acceptance import Cluster, require, wait_until
from lib.kafka_wire import Connection, encode_batch
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
MAX_AGE_MS = 60_000
INVALID_TIMESTAMP = 32


def connect_as_java_client(cluster: Cluster, region: str) -> Connection:
    connection = Connection(cluster.get_region(region)["bootstrap"])
    connection.send_request(18, 3, b"\0\x12apache-kafka-java\x064.1.0\0")
    return connection


def find_violation(cluster: Cluster) -> str | None:
    abandoned, current = (connect_as_java_client(cluster, region) for region in "ab")
    abandoned.create_topic(TOPIC, 1, {"message.timestamp.before.max.ms": MAX_AGE_MS})
    producer_id = abandoned.init_producer_id()
    first = encode_batch([b"first"], producer_id=producer_id, sequence=0)
    require(abandoned.produce_batch(TOPIC, first).error_code == 0, "the first batch was refused")

    cluster.run_command("local", "isolate", "a")
    timestamp_ms = int(time.time() * 1000) - MAX_AGE_MS + 500
    aging = encode_batch([b"aging"], timestamps=[timestamp_ms], producer_id=producer_id, sequence=1)
    abandoned.write_batch(TOPIC, aging)
    abandoned.write_batch(TOPIC, encode_batch([b"last"], producer_id=producer_id, sequence=2))
    time.sleep(0.6)
    wait_until(
        lambda: current.produce_batch(TOPIC, aging).error_code == INVALID_TIMESTAMP,
        10,
        "the retry is refused",
    )
    if not IS_CONTROL:
        cluster.run_command("local", "heal")
        for _ in range(2):
            abandoned.read_produce_result()
    renumbered = encode_batch([b"last"], producer_id=producer_id, sequence=0, epoch=1)
    wait_until(lambda: current.produce_batch(TOPIC, renumbered).error_code == 0, 10, "a success")
    cluster.run_command("local", "heal")
    stored = cluster.consume_lines("b", TOPIC)
    return None if stored == ["first", "last"] else f"the partition holds {stored}"


run_scenario(find_violation, "--brokers-per-region", 1)
