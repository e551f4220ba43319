"""librdkafka producers without idempotence, which is their default, and a check of their records."""

import contextlib
import itertools
import threading
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from confluent_kafka import Producer

from lib.acceptance import require

PARTITION_COUNT = 12
PRODUCER_COUNT = 6


class Anomalies(NamedTuple):
    duplicate_count: int
    reordered_count: int


@contextlib.contextmanager
def run_producers(
    topic: str, settings: Mapping[str, object], send_interval_s: float
) -> Iterator[set[str]]:
    """Writes to all partitions until the block ends. Yields the set of the values that are sent."""
    stop_event = threading.Event()
    sent_values: set[str] = set()

    def produce_records() -> None:
        producers = [Producer({"log_level": 0, **settings}) for _ in range(PRODUCER_COUNT)]
        for index in itertools.count():
            if stop_event.wait(send_interval_s):
                break
            for producer_index, producer in enumerate(producers):
                value = f"{producer_index}:{index}"
                producer.produce(topic, value, partition=index % PARTITION_COUNT)
                producer.poll(0)
                sent_values.add(value)
        for producer in producers:
            require(producer.flush(60) == 0, "a producer has unacknowledged records after 60 s")

    with ThreadPoolExecutor() as executor:
        task = executor.submit(produce_records)
        try:
            yield sent_values
        finally:
            stop_event.set()
        task.result()


def count_anomalies(sent_values: set[str], stored_values: list[str]) -> Anomalies:
    missing_count = len(sent_values.difference(stored_values))
    require(not missing_count, f"{missing_count} of {len(sent_values)} records were not read")
    highest_indexes: dict[tuple[int, int], int] = {}
    reordered_count = 0
    for value in dict.fromkeys(stored_values):
        producer_index, index = map(int, value.split(":"))
        stream = producer_index, index % PARTITION_COUNT
        highest_indexes[stream] = max(index, highest_indexes.get(stream, index))
        reordered_count += index < highest_indexes[stream]
    return Anomalies(len(stored_values) - len(sent_values), reordered_count)
