"""An idempotent librdkafka producer of 120 partitions must get each acknowledgement within 15 s at round trips of 300 ms.

--control uses the usual round trips of 20 to 40 ms, and the same 50 messages/s.
"""

import time

from confluent_kafka import Producer

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT, MESSAGE_COUNT = 120, 2000


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", PARTITION_COUNT)
    cluster.wait_until_in_sync(60)
    producer = Producer(
        {
            "bootstrap.servers": cluster.get_region("a")["bootstrap"],
            "enable.idempotence": True,
            "log_level": 0,
        }
    )
    waits_s: list[float] = []
    for index in range(MESSAGE_COUNT):
        producer.produce(
            "events",
            b"x",
            partition=index % PARTITION_COUNT,
            on_delivery=lambda _, message: waits_s.append(message.latency()),
        )
        producer.poll(0)
        time.sleep(0.02)
    producer.flush(120)
    return f"the longest wait was {max(waits_s):.1f} s" if max(waits_s) > 15 else None


run_scenario(
    find_violation, "--brokers-per-region", 1, *([] if IS_CONTROL else ["--rtt-ms", "300,300,300"])
)
