"""Like JavaCopier.java, with librdkafka."""

import sys
import traceback

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition


def copy_records(consumer: Consumer, producer: Producer) -> None:
    messages = [message for message in consumer.consume(500, 0.1) if not message.error()]
    if not messages:
        return
    next_offsets = {message.partition(): message.offset() + 1 for message in messages}
    offsets = [TopicPartition("input", *item) for item in next_offsets.items()]
    for is_commit in False, True:
        producer.begin_transaction()
        for message in messages:
            producer.produce("output", message.value(), message.key())
        producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata(), 60)
        if is_commit:
            producer.commit_transaction(60)
            print("copied", flush=True)
        else:
            producer.flush(60)
            producer.abort_transaction(60)


def run_clients(bootstrap: str, region: str) -> None:
    producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": f"copier-{region}"})
    consumer = Consumer(
        {
            "bootstrap.servers": bootstrap,
            "group.id": "copier",
            "auto.offset.reset": "earliest",
            "enable.auto.commit": False,
        }
    )
    try:
        producer.init_transactions(60)
        consumer.subscribe(["input"])
        while True:
            copy_records(consumer, producer)
    except KafkaException:
        traceback.print_exc()
    finally:
        consumer.close()


while True:
    run_clients(sys.argv[1], sys.argv[2])
