"""A group must receive every record, also if its librdkafka 2.0.2 members call consume().

One member per region reads 12 partitions, and region c is cut off for 10 s. --control omits the cut.
"""

import threading
import time

from confluent_kafka import Consumer, KafkaError, Message, Producer

from lib.acceptance import Cluster, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

consumer_stop_event, producer_stop_event = threading.Event(), threading.Event()
acknowledged: set[bytes] = set()
delivered: set[bytes] = set()
assigned_regions: set[str] = set()


def consume_records(region: str, bootstrap: str) -> None:
    consumer = Consumer(
        {
            "bootstrap.servers": bootstrap,
            "group.id": "billing",
            "auto.offset.reset": "earliest",
            "log_level": 0,
        }
    )
    consumer.subscribe(["events"], on_assign=lambda *_: assigned_regions.add(region))
    while not consumer_stop_event.is_set():
        delivered.update(
            [message.value() for message in consumer.consume(500, 1.0) if not message.error()]
        )
    consumer.close()


def record_delivery(error: KafkaError | None, message: Message) -> None:
    if error is None:
        acknowledged.add(message.value())


def produce_records(bootstrap: str) -> None:
    producer, sequence = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True}), 0
    while not producer_stop_event.wait(0.005):
        producer.produce(
            "events", str(sequence), partition=sequence % 12, on_delivery=record_delivery
        )
        producer.poll(0)
        sequence += 1
    producer.flush(30)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 12)
    bootstraps = {region: cluster.get_region(region)["bootstrap"] for region in "abc"}
    members = [threading.Thread(target=consume_records, args=entry) for entry in bootstraps.items()]
    writer = threading.Thread(target=produce_records, args=(bootstraps["a"],), daemon=True)
    for member in members:
        member.start()
    try:
        wait_until(lambda: len(assigned_regions) == 3, 60, "every member has partitions")
        time.sleep(3)
        writer.start()
        time.sleep(5)
        if not IS_CONTROL:
            cluster.run_command("local", "isolate", "c")
        time.sleep(10)
        cluster.run_command("local", "heal")
        time.sleep(15)
        producer_stop_event.set()
        writer.join()
        time.sleep(10)
    finally:
        consumer_stop_event.set()
        for member in members:
            member.join()
    require(len(acknowledged) > 1000, f"only {len(acknowledged)} records were acknowledged")
    missing_count = len(acknowledged - delivered)
    return (
        f"{missing_count} of {len(acknowledged)} records were never delivered"
        if missing_count
        else None
    )


run_scenario(find_violation, "--brokers-per-region", 1)
