"""Runs one region's librdkafka clients, or reads the final log back, and writes the history."""

import functools
import json
import random
import struct
import threading
import time
import zlib
from collections.abc import Callable
from pathlib import Path

from confluent_kafka import (
    Consumer,
    KafkaError,
    KafkaException,
    Message,
    Producer,
    TopicPartition,
)
from history import TOPICS, HistoryWriter, get_time_ms
from starvation import Statistics, list_starved_partitions

GROUP = "librdkafka"
READ_BACK_TIMEOUT_S = 120
STATISTICS_INTERVAL_MS = 500
PRODUCER_MODES: dict[str, dict[str, object]] = {
    "idempotent": {"enable.idempotence": True, "compression.type": "zstd"},
    "retrying": {},
}


def create_value(record_id: int) -> bytes:
    body = struct.pack(">q", record_id) + random.randbytes(random.randrange(188, 1788))
    return struct.pack(">I", zlib.crc32(body)) + body


def parse_id(value: bytes) -> int:
    checksum, record_id = struct.unpack_from(">Iq", value)
    return int(record_id) if checksum == zlib.crc32(value[4:]) else 0


def format_partition(message: Message) -> str:
    return f"{message.topic()}-{message.partition()}"


class StarvationRecorder:
    def __init__(self, history: HistoryWriter, producer_id: int) -> None:
        self._history = history
        self._producer_id = producer_id
        self._previous: Statistics = {"brokers": {}}
        # A sample's "ts" is the monotonic clock, in microseconds.
        self._boot_time_ms = get_time_ms() - time.monotonic_ns() // 1_000_000

    def record_sample(self, text: str) -> None:
        current = json.loads(text)
        samples = self._previous, current
        for partition in list_starved_partitions(*samples):
            times_ms = (self._boot_time_ms + sample["ts"] // 1000 for sample in samples)
            self._history.write_event("starved", self._producer_id, partition, *times_ms)
        self._previous = current


class Clients:
    def __init__(self, config: dict[str, object], history: HistoryWriter) -> None:
        self._config = config | {"error_cb": self._record_error}
        self._history = history

    def start_producers(self, rate: float, stop_file: Path) -> list[threading.Thread]:
        """Returns the producers' threads, which end once `stop_file` exists."""
        rate /= len(PRODUCER_MODES)
        tasks = (
            functools.partial(self._produce_records, mode, rate, stop_file)
            for mode in PRODUCER_MODES
        )
        return [start_thread(self._history, task) for task in tasks]

    def start_group_member(self) -> threading.Thread:
        return start_thread(self._history, self._consume_in_group)

    def _record_error(self, error: KafkaError) -> None:
        if error.fatal():
            self._history.write_event("fatal", get_time_ms(), "_".join(error.str().split()))
        else:
            self._history.write_event("error", "librdkafka", get_time_ms(), error.name())

    def _record_result(
        self, record_id: int, scheduled_ms: int, error: KafkaError | None, message: Message
    ) -> None:
        fields = (record_id, scheduled_ms, get_time_ms())
        if error:
            self._history.write_event("failure", *fields, error.name())
        else:
            # None if only the success of a later batch shows that the message is stored.
            offset = message.offset()
            position = (format_partition(message), -1 if offset is None else offset)
            self._history.write_event("ack", *fields, *position, message.key().decode())

    def _produce_records(self, mode: str, rate: float, stop_file: Path) -> None:
        producer_id = random.randrange(1, 2**31)
        self._history.write_event("producer", producer_id, mode)
        config = self._config | PRODUCER_MODES[mode]
        if mode == "idempotent":
            config["statistics.interval.ms"] = STATISTICS_INTERVAL_MS
            config["stats_cb"] = StarvationRecorder(self._history, producer_id).record_sample
        producer = Producer(config)
        start_ms = get_time_ms()
        sequence = 0
        while not stop_file.exists():
            scheduled_ms = start_ms + int(sequence * 1000 / rate)
            producer.poll(max(0, scheduled_ms - get_time_ms()) / 1000)
            if get_time_ms() >= scheduled_ms:
                record_id = producer_id << 32 | sequence
                producer.produce(
                    TOPICS[max(0, random.randrange(4) - 1)],
                    key=str(int(5000 * random.random() ** 3)),
                    value=create_value(record_id),
                    on_delivery=functools.partial(self._record_result, record_id, scheduled_ms),
                )
                sequence += 1
        self._history.write_event("sent", producer_id, sequence)
        producer.flush()

    def _create_consumer(self, settings: dict[str, object]) -> Consumer:
        defaults = {"group.id": GROUP, "auto.offset.reset": "earliest", "enable.auto.commit": False}
        return Consumer(self._config | defaults | settings)

    def _consume_in_group(self) -> None:
        positions: dict[str, TopicPartition] = {}

        def record_assignment(_: Consumer, partitions: list[TopicPartition]) -> None:
            positions.clear()
            for entry in partitions:
                name = f"{entry.topic}-{entry.partition}"
                self._history.write_event("assign", GROUP, name, get_time_ms())

        consumer = self._create_consumer({})
        consumer.subscribe(
            TOPICS, on_assign=record_assignment, on_revoke=lambda *_: positions.clear()
        )
        while True:
            commit_ms = get_time_ms() + 1000
            while get_time_ms() < commit_ms:
                message = consumer.poll(0.1)
                if message is not None and message.error():
                    self._record_error(message.error())
                elif message is not None:
                    name, offset = format_partition(message), message.offset()
                    record_id = parse_id(message.value())
                    self._history.write_event(
                        "delivery", GROUP, name, offset, record_id, get_time_ms()
                    )
                    positions[name] = TopicPartition(
                        message.topic(), message.partition(), offset + 1
                    )
            if positions:
                self._commit_offsets(consumer, list(positions.values()))
                positions.clear()

    def _commit_offsets(self, consumer: Consumer, offsets: list[TopicPartition]) -> None:
        start_ms = get_time_ms()
        try:
            results = consumer.commit(offsets=offsets, asynchronous=False)
        except KafkaException as error:
            self._record_error(error.args[0])
            return
        for entry in results:
            if entry.error is None:
                name = f"{entry.topic}-{entry.partition}"
                self._history.write_event(
                    "commit", GROUP, name, entry.offset, start_ms, get_time_ms()
                )

    def _query_offsets(
        self, consumer: Consumer, partition: TopicPartition, deadline: float
    ) -> tuple[int, int]:
        """Retries until `deadline`, because the partition's replica can still be moving."""
        while True:
            try:
                start, end = consumer.get_watermark_offsets(partition, 30)
                return start, end
            except KafkaException as error:
                if time.monotonic() > deadline:
                    raise
                self._record_error(error.args[0])
                time.sleep(0.5)

    def read_log(self) -> None:
        """Writes a partition's range only once it has been read to its end."""
        consumer = self._create_consumer({"enable.partition.eof": True, "check.crcs": True})
        partitions = [
            TopicPartition(topic, index, -2)
            for topic in TOPICS
            for index in consumer.list_topics(topic, 30).topics[topic].partitions
        ]
        consumer.assign(partitions)
        remaining = {f"{entry.topic}-{entry.partition}": entry for entry in partitions}
        deadline = time.monotonic() + READ_BACK_TIMEOUT_S
        while remaining and time.monotonic() < deadline:
            for message in consumer.consume(10_000, 0.2):
                name = format_partition(message)
                if not message.error():
                    record_id = parse_id(message.value())
                    self._history.write_event("stored", name, message.offset(), record_id)
                elif message.error().code() != KafkaError._PARTITION_EOF:
                    self._record_error(message.error())
                elif name in remaining:
                    start, end = self._query_offsets(consumer, remaining[name], deadline)
                    if message.offset() >= end:
                        self._history.write_event("range", name, start, end, get_time_ms())
                        del remaining[name]


def start_thread(history: HistoryWriter, task: Callable[[], None]) -> threading.Thread:
    def run_task() -> None:
        try:
            task()
        except Exception as error:
            history.write_event("fatal", get_time_ms(), "_".join(repr(error).split()))

    thread = threading.Thread(target=run_task, daemon=True)
    thread.start()
    return thread
