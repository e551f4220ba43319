"""A returning region's producer must have its acknowledgements within 15 s of the return, whatever its backlog.

It writes 2 MB/s on links of 20 Mbit/s, and its region is isolated for 30 s. --control omits the isolation.
"""

import os
import time

from confluent_kafka import Producer

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario

MESSAGE_BYTES, MESSAGES_PER_SECOND, OUTAGE_S = 20_000, 100, 30


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 3)
    cluster.wait_until_in_sync(60)
    producer = Producer(
        {
            "bootstrap.servers": cluster.get_region("c")["bootstrap"],
            "enable.idempotence": True,
            "linger.ms": 50,
            "log_level": 0,
        }
    )
    if not IS_CONTROL:
        cluster.run_command("local", "isolate", "c")
    for _ in range(OUTAGE_S * MESSAGES_PER_SECOND):
        producer.produce("events", os.urandom(MESSAGE_BYTES))
        producer.poll(0)
        time.sleep(1 / MESSAGES_PER_SECOND)
    cluster.run_command("local", "heal")
    waiting_count = producer.flush(15)
    return f"{waiting_count} messages still wait 15 s after the return" if waiting_count else None


run_scenario(find_violation, "--brokers-per-region", 1, "--link-mbit", 20)
