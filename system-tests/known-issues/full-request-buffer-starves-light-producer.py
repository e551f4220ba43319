"""In an overload, a producer that offers a fraction of an equal share must not wait 15 s.

40 default librdkafka producers overload the links of region a. Each has 4.8 MB outstanding, which
fills the broker's request buffer. A light producer writes 40 KB/s to 12 partitions of another topic.
With --control, each has 2.4 MB outstanding: the links are as overloaded, but the buffer is not full.
"""

import itertools
import os
import time
from collections import Counter
from typing import Any

from confluent_kafka import Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

LINK_MBIT, OVERLOAD_S, MAX_WAIT_S = 80, 70, 15
HEAVY_PRODUCER_COUNT, HEAVY_RECORD_BYTES = 40, 95_000
HEAVY_QUEUE_LENGTH = 25 if IS_CONTROL else 50
LIGHT_PARTITION_COUNT, LIGHT_RECORD_BYTES, LIGHT_RECORDS_PER_SECOND = 12, 20_000, 2


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "heavy", "--partitions", HEAVY_PRODUCER_COUNT)
    cluster.run_command("topic", "create", "light", "--partitions", LIGHT_PARTITION_COUNT)
    cluster.wait_until_in_sync(60)
    settings = {"bootstrap.servers": cluster.get_region("a")["bootstrap"], "log_level": 0}
    heavy_producers = [Producer(settings) for _ in range(HEAVY_PRODUCER_COUNT)]
    light_producer = Producer(settings)
    heavy_value = os.urandom(HEAVY_RECORD_BYTES * 50)
    acknowledged_bytes: Counter[str] = Counter()
    send_times_by_key: dict[bytes, float] = {}

    def record_delivery(error: Any, message: Any) -> None:
        if error is None:
            acknowledged_bytes[message.topic()] += len(message)
            send_times_by_key.pop(message.key(), None)

    start_s, max_wait_s, light_count = time.monotonic(), 0.0, 0
    value_offsets = itertools.cycle(range(0, len(heavy_value), HEAVY_RECORD_BYTES))
    while (elapsed_s := time.monotonic() - start_s) < OVERLOAD_S:
        for partition, producer in enumerate(heavy_producers):
            producer.poll(0)
            free_count = HEAVY_QUEUE_LENGTH - len(producer)
            for offset in itertools.islice(value_offsets, max(0, free_count)):
                value = heavy_value[offset : offset + HEAVY_RECORD_BYTES]
                producer.produce("heavy", value, partition=partition, callback=record_delivery)
        if light_count < elapsed_s * LIGHT_RECORDS_PER_SECOND:
            key = str(light_count).encode()
            send_times_by_key[key] = elapsed_s
            light_producer.produce(
                "light",
                os.urandom(LIGHT_RECORD_BYTES),
                key,
                partition=light_count % LIGHT_PARTITION_COUNT,
                callback=record_delivery,
            )
            light_count += 1
        light_producer.poll(0.05)
        max_wait_s = max(max_wait_s, elapsed_s - min(send_times_by_key.values(), default=elapsed_s))
    heavy_rate = acknowledged_bytes["heavy"] / OVERLOAD_S / HEAVY_PRODUCER_COUNT
    offered_rate = LIGHT_RECORD_BYTES * LIGHT_RECORDS_PER_SECOND
    summary = (
        f"the light producer waited up to {max_wait_s:.1f} s, and wrote"
        f" {acknowledged_bytes['light'] / OVERLOAD_S / 1000:.0f} of {offered_rate // 1000} KB/s;"
        f" each heavy producer wrote {heavy_rate / 1000:.0f} KB/s"
    )
    print(summary)
    require(
        heavy_rate > 2 * offered_rate, "an equal share is under twice the light producer's rate"
    )
    return summary if max_wait_s > MAX_WAIT_S else None


run_scenario(
    find_violation, "--brokers-per-region", 1, "--link-mbit", LINK_MBIT, "--jvm-option=-Xmx1g"
)
