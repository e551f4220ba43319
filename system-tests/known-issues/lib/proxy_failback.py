"""Resumes a broker behind HAProxy, while a producer without idempotence writes to its address.

The producer keeps that address, and resends after a disconnection. It starts when the proxy has
marked the paused broker as down.
"""

import contextlib
import os
import signal
import struct
import threading
import time

from lib.acceptance import Cluster, require
from lib.kafka_wire import Connection, encode_batch
from lib.scenario import IS_CONTROL

TOPIC = "events"
MARK_DOWN_S = 12
RESUME_DELAY_S = 3
WRITE_DURATION_S = 12


def produce_records(address: str) -> int:
    """Sends consecutive numbers to address, and returns the count of acknowledged ones."""
    acknowledged_count = 0
    deadline = time.monotonic() + WRITE_DURATION_S
    while time.monotonic() < deadline:
        connection = Connection(address)
        with connection.socket, contextlib.suppress(OSError, struct.error):
            while time.monotonic() < deadline:
                batch = encode_batch([str(acknowledged_count).encode()])
                acknowledged_count += connection.produce_batch(TOPIC, batch).error_code == 0
        time.sleep(0.1)
    return acknowledged_count


def find_duplicates(cluster: Cluster, address: str) -> str | None:
    """Writes to address, which is the proxy's listener for the first broker of region a."""
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    region = cluster.get_region("a")
    if not IS_CONTROL:
        pid = region["brokers"][0]["pid"]
        os.kill(pid, signal.SIGSTOP)
        time.sleep(MARK_DOWN_S)
        threading.Timer(RESUME_DELAY_S, os.kill, (pid, signal.SIGCONT)).start()
    require(produce_records(address), "no record was acknowledged")
    values = cluster.consume_lines("b", TOPIC)
    count = len(values) - len(set(values))
    return f"{count} of {len(values)} records are duplicated" if count else None
