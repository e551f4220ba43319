"""A throttled Java producer without idempotence must keep its order while no request times out.

Under a quota of 10,000 bytes/s it sends one record of 450 KB and three of 1 KB, with a
request.timeout.ms of 120 s. No fault occurs. With --control the first record has 250 KB, so that
the pause is under 30 s. --default-timeout leaves request.timeout.ms at 30 s.
"""

import subprocess
import sys
import time
from pathlib import Path

from lib.acceptance import Cluster, find_java, require
from lib.kafka_wire import Connection, encode_array, encode_string, pack_fields
from lib.scenario import IS_CONTROL, run_scenario

QUOTA_BYTES_PER_SECOND = 10_000
FIRST_VALUE_BYTES = 250_000 if IS_CONTROL else 450_000
REQUEST_TIMEOUT_MS = 30_000 if "--default-timeout" in sys.argv else 120_000
CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "SendRecords.java"


def set_quota(connection: Connection) -> None:
    entity = encode_array([encode_string("client-id") + encode_string("writer")])
    value = encode_string("producer_byte_rate") + pack_fields("d?", QUOTA_BYTES_PER_SECOND, False)
    request = encode_array([entity + encode_array([value])]) + b"\0"
    error_code = connection.send_request(49, 0, request).read_fields("8xh")
    require(error_code == 0, f"AlterClientQuotas fails with error {error_code}")


def find_violation(cluster: Cluster) -> str | None:
    bootstrap = cluster.get_region("a")["bootstrap"]
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    set_quota(Connection(bootstrap))
    time.sleep(2)
    arguments = [bootstrap, "events", str(FIRST_VALUE_BYTES), str(REQUEST_TIMEOUT_MS)]
    start_time = time.monotonic()
    result = subprocess.run(
        [find_java(), "-cp", ".build/clients/kafka/*", CLIENT_SOURCE, *arguments],
        capture_output=True,
        check=True,
        text=True,
    )
    duration_s = time.monotonic() - start_time
    failure_count = int(result.stdout.split()[-1])
    keys = [int(key) for key in cluster.consume_lines("a", "events", "%k")]
    summary = f"keys {keys} are stored after {duration_s:.0f} s, and {failure_count} sends failed"
    print(summary)
    return None if keys == [0, 1, 2, 3] and failure_count == 0 else summary


run_scenario(find_violation, "--brokers-per-region", 1)
