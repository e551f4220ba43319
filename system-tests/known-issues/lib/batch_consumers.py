"""A group whose librdkafka members call consume(), and a producer for its 12 partitions."""

import threading
import time
from collections.abc import Callable

from confluent_kafka import Consumer, KafkaError, Message, Producer

from lib.acceptance import Cluster, require, wait_until


class BatchConsumers:
    def __init__(self, cluster: Cluster) -> None:
        cluster.run_command("topic", "create", "events", "--partitions", 12)
        self._bootstraps = {region: cluster.get_region(region)["bootstrap"] for region in "abc"}
        self._consumer_stop_event = threading.Event()
        self._producer_stop_event = threading.Event()
        self._members: list[threading.Thread] = []
        self._acknowledged: set[bytes] = set()
        self._delivered: set[bytes] = set()
        self.assigned_regions: list[str] = []

    def start_member(self, region: str) -> None:
        self._members.append(threading.Thread(target=self._consume_records, args=(region,)))
        self._members[-1].start()

    def find_loss(self, run_trigger: Callable[[], None]) -> str | None:
        """Calls run_trigger under load, with one member per region."""
        writer = threading.Thread(target=self._produce_records, daemon=True)
        for region in self._bootstraps:
            self.start_member(region)
        try:
            wait_until(lambda: len(set(self.assigned_regions)) == 3, 60, "three assignments")
            time.sleep(3)
            writer.start()
            time.sleep(5)
            self.assigned_regions.clear()
            run_trigger()
            time.sleep(15)
            self._producer_stop_event.set()
            writer.join()
            time.sleep(10)
        finally:
            self._consumer_stop_event.set()
            for member in self._members:
                member.join()
        total_count = len(self._acknowledged)
        require(total_count > 1000, f"only {total_count} records were acknowledged")
        if missing_count := len(self._acknowledged - self._delivered):
            return f"{missing_count} of {total_count} records were never delivered"
        return None

    def _consume_records(self, region: str) -> None:
        consumer = Consumer(
            {
                "bootstrap.servers": self._bootstraps[region],
                "group.id": "billing",
                "auto.offset.reset": "earliest",
                "log_level": 0,
            }
        )

        def record_assignment(*_: object) -> None:
            if not self._consumer_stop_event.is_set():
                self.assigned_regions.append(region)

        consumer.subscribe(["events"], on_assign=record_assignment)
        while not self._consumer_stop_event.is_set():
            self._delivered.update(
                [message.value() for message in consumer.consume(500, 1.0) if not message.error()]
            )
        consumer.close()

    def _record_delivery(self, error: KafkaError | None, message: Message) -> None:
        if error is None:
            self._acknowledged.add(message.value())

    def _produce_records(self) -> None:
        config = {"bootstrap.servers": self._bootstraps["a"], "enable.idempotence": True}
        producer, sequence = Producer(config), 0
        while not self._producer_stop_event.wait(0.005):
            producer.produce(
                "events", str(sequence), partition=sequence % 12, on_delivery=self._record_delivery
            )
            producer.poll(0)
            sequence += 1
        producer.flush(30)
