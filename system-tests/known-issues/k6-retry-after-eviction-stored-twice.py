"""A retried batch must be stored once, also after more producers than a partition remembers. --control adds only 1,000."""

from lib.acceptance import Cluster, require
from lib.kafka_wire import (
    Connection,
    encode_array,
    encode_batch,
    encode_bytes,
    encode_string,
    pack_fields,
)
from lib.scenario import IS_CONTROL, run_scenario

ROUND_COUNT, PRODUCERS_PER_ROUND = 1 if IS_CONTROL else 133, 1000


def add_producers(connection: Connection, first_producer_id: int) -> None:
    """Pipelines the first batch of each producer."""
    for producer_id in range(first_producer_id, first_producer_id + PRODUCERS_PER_ROUND):
        batch = encode_batch([b"x"], producer_id=producer_id, sequence=0)
        entry = encode_string("events") + encode_array([pack_fields("i", 0) + encode_bytes(batch)])
        header = pack_fields("hhi", 0, 7, 0) + encode_string("other")
        connection.socket.sendall(
            encode_bytes(
                header + encode_string(None) + pack_fields("hi", -1, 30000) + encode_array([entry])
            )
        )
    for _ in range(PRODUCERS_PER_ROUND):
        connection.input.read(int.from_bytes(connection.input.read(4), "big"))


def find_violation(cluster: Cluster) -> str | None:
    connection = Connection(cluster.get_region("a")["bootstrap"])
    connection.create_topic("events")
    batch = encode_batch([b"retried"], producer_id=connection.init_producer_id(), sequence=0)
    require(connection.produce_batch("events", batch).error_code == 0, "the first attempt failed")
    for index in range(ROUND_COUNT):
        add_producers(connection, index * PRODUCERS_PER_ROUND)
    result = connection.produce_batch("events", batch)
    return (
        f"the retry of offset 0 is stored at offset {result.base_offset}"
        if result.base_offset > 0
        else None
    )


run_scenario(find_violation, "--brokers-per-region", 1)
