"""A zstd batch that a default librdkafka consumer reads must stay readable after its compaction.

The batch has 60 MB of records and fits the default max.message.bytes. It needs the zstd command.
--control supersedes a record of another batch, so that compaction does not compress it again.
"""

import random
import subprocess
import time

from lib.acceptance import Cluster, require, wait_until
from lib.kafka_wire import Connection, encode_batch, encode_record, wrap_records
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "documents"
ZSTD_CODEC = 4
DOCUMENT_COUNT = 60
SETTINGS = {"cleanup.policy": "compact", "segment.ms": 1000, "min.cleanable.dirty.ratio": 0}


def encode_zstd_batch() -> bytes:
    generator = random.Random(1)
    records = b"".join(
        encode_record(index, 0, b"%d" % index, generator.randbytes(4000).ljust(1_000_000))
        for index in range(DOCUMENT_COUNT)
    )
    payload = subprocess.check_output(
        ["zstd", "-c", f"--stream-size={len(records)}"], input=records
    )
    return wrap_records(payload, DOCUMENT_COUNT, ZSTD_CODEC, [int(time.time() * 1000)])


def count_records(connection: Connection) -> int:
    batches = connection.fetch_partitions(TOPIC, {0: 0})[0].batches
    return sum(batch.record_count for batch in batches)


def find_violation(cluster: Cluster) -> str | None:
    connection = Connection(cluster.get_region("a")["bootstrap"])
    connection.create_topic(TOPIC, 1, SETTINGS)
    for batch in encode_zstd_batch(), encode_batch([b"old"], [b"other"]):
        require(connection.produce_batch(TOPIC, batch).error_code == 0, "Produce failed")
    key_count = DOCUMENT_COUNT + 1
    require(len(cluster.consume_lines("a", TOPIC, "%k")) == key_count, "the first read failed")
    update = encode_batch([b"new"], [b"other" if IS_CONTROL else b"0"])
    require(connection.produce_batch(TOPIC, update).error_code == 0, "Produce failed")
    wait_until(lambda: count_records(connection) == key_count, 60, "the compaction")
    result = cluster.run_kcat("a", "-C", "-t", TOPIC, "-e", "-q", "-f", "%k\\n")
    read_count = len(result.stdout.splitlines())
    if read_count == key_count:
        return None
    return f"kcat read {read_count} of {key_count} keys: {' '.join(result.stderr.split())}"


run_scenario(find_violation, "--brokers-per-region", 1)
