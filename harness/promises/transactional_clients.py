"""Runs one region's transactional copy jobs and its `read_committed` consumers.

A job copies the inputs 0, 1, 2, ... and commits the next one as its group's offset. It runs in two
regions, whose instances fence each other until the end time. The first line of the standard input
is the configuration, in JSON; the end of that input starts the final read. transaction_rules.py
describes the history.
"""

import functools
import json
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

from confluent_kafka import (
    OFFSET_BEGINNING,
    Consumer,
    KafkaError,
    KafkaException,
    Producer,
    TopicPartition,
)
from history import HistoryWriter, get_time_ms
from record import start_thread
from topology import REGIONS
from transaction_rules import PARTITION_COUNT, SUFFIX, TOPIC

TRANSACTION_TIMEOUT_S = 10
MAX_STALL_S = TRANSACTION_TIMEOUT_S + 15
FINAL_READ_TIMEOUT_S = 30
MAX_RESTART_DELAY_S = 10
SPAWN_CONTEXT = multiprocessing.get_context("spawn")


def create_consumer(config: dict[str, object], group: str) -> Consumer:
    settings = {"group.id": group, "enable.auto.commit": False, "isolation.level": "read_committed"}
    return Consumer(config | settings)


def fetch_offset(consumer: Consumer) -> int:
    """The consumer asks for a stable offset. The output topic also stands for the input."""
    (entry,) = consumer.committed([TopicPartition(TOPIC, 0)], TRANSACTION_TIMEOUT_S)
    if entry.error:
        raise KafkaException(entry.error)
    return max(0, int(entry.offset))


class CopyJob:
    def __init__(self, config: dict[str, object], directory: Path, region: str, name: str) -> None:
        self._config = config
        self._directory = directory
        self._region = region
        self._name = name

    def run_instances(self, end_s: float) -> None:
        while time.time() < end_s:
            process = SPAWN_CONTEXT.Process(target=self._run_process, args=(end_s,))
            process.start()
            process.join()
            if process.exitcode != 0:
                raise RuntimeError(f"an instance of {self._name} exited with {process.exitcode}")
            time.sleep(random.uniform(0, MAX_RESTART_DELAY_S))

    def _run_process(self, end_s: float) -> None:
        """Exits without destroying a failed producer, which can corrupt the process's heap."""
        self._history = HistoryWriter(self._directory, self._region, self._name, SUFFIX)
        try:
            self._run_instance(end_s)
        except KafkaException as error:
            self._history.write_event("error", error.args[0].name())
            os._exit(0)

    def _run_instance(self, end_s: float) -> None:
        """Leaves its last transaction open."""
        instance = random.getrandbits(48)
        timeout_ms = TRANSACTION_TIMEOUT_S * 1000
        settings = {"transactional.id": self._name, "transaction.timeout.ms": timeout_ms}
        producer = Producer(self._config | settings)
        start_ms = get_time_ms()
        producer.init_transactions(TRANSACTION_TIMEOUT_S)
        self._history.write_event("init", self._name, instance, start_ms, get_time_ms())
        consumer = create_consumer(self._config, self._name)
        first_input = fetch_offset(consumer)
        while time.time() < end_s:
            transaction = random.getrandbits(48)
            inputs = range(first_input, first_input + random.randrange(1, 20))
            self._history.write_event("begin", transaction, instance, inputs.start, inputs.stop)
            producer.begin_transaction()
            for number in inputs:
                partition = random.randrange(PARTITION_COUNT)
                producer.produce(TOPIC, f"{transaction} {number}", partition=partition)
            offsets = [TopicPartition(TOPIC, 0, inputs.stop)]
            metadata = consumer.consumer_group_metadata()
            producer.send_offsets_to_transaction(offsets, metadata, TRANSACTION_TIMEOUT_S)
            producer.flush(TRANSACTION_TIMEOUT_S)
            if time.time() >= end_s:
                return
            if random.random() < 0.2:
                producer.abort_transaction(TRANSACTION_TIMEOUT_S)
                continue
            self._history.write_event("commit", transaction, get_time_ms())
            producer.commit_transaction(TRANSACTION_TIMEOUT_S)
            self._history.write_event("committed", transaction)
            first_input = inputs.stop


class Reader:
    def __init__(self, config: dict[str, object], history: HistoryWriter, name: str) -> None:
        self._history = history
        self._name = name
        self._consumer = create_consumer(config | {"enable.partition.eof": True}, name)
        indexes = range(PARTITION_COUNT)
        self._consumer.assign([TopicPartition(TOPIC, index, OFFSET_BEGINNING) for index in indexes])
        self._stable_offsets: dict[int, int] = {}

    def read_forever(self) -> None:
        while True:
            self._poll_records()

    def read_to_end(self, end_offsets: dict[int, int]) -> None:
        deadline = time.monotonic() + FINAL_READ_TIMEOUT_S
        while self._stable_offsets != end_offsets and time.monotonic() < deadline:
            self._poll_records()
        for partition, end_offset in end_offsets.items():
            stable_offset = self._stable_offsets.get(partition, -1)
            self._history.write_event("end", self._name, partition, stable_offset, end_offset)

    def _poll_records(self) -> None:
        for message in self._consumer.consume(1000, 0.2):
            if not message.error():
                fields = message.partition(), message.offset(), message.value().decode()
                self._history.write_event("read", self._name, *fields)
            elif message.error().code() == KafkaError._PARTITION_EOF:
                self._stable_offsets[message.partition()] = message.offset()


def list_end_offsets(config: dict[str, object]) -> dict[int, int]:
    consumer = Consumer(config | {"group.id": "unused", "isolation.level": "read_uncommitted"})
    return {
        index: consumer.get_watermark_offsets(TopicPartition(TOPIC, index), 30)[1]
        for index in range(PARTITION_COUNT)
    }


def main() -> None:
    directory, region, end_s = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
    config = json.loads(sys.stdin.readline())
    history = HistoryWriter(directory, region, "copy", SUFFIX)
    job_names = [f"copy-{name}" for name in (region, REGIONS[REGIONS.index(region) - 1])]
    for name in job_names:
        job = CopyJob(config, directory, region, name)
        start_thread(history, functools.partial(job.run_instances, end_s))
    start_thread(history, Reader(config, history, f"tail-{region}").read_forever)
    sys.stdin.read()
    # The cluster has recovered. Every region's last transaction has begun before the end time.
    time.sleep(MAX_STALL_S)
    Reader(config, history, f"final-{region}").read_to_end(list_end_offsets(config))
    for name in job_names:
        history.write_event("offset", name, fetch_offset(create_consumer(config, name)))


if __name__ == "__main__":
    main()
