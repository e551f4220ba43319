"""The kafka-python driver; ClientDriver in the tests defines the commands."""

import logging
import queue
import sys
import threading

from kafka import KafkaConsumer, KafkaProducer, TopicPartition
from kafka.errors import KafkaError, NoBrokersAvailable, UnrecognizedBrokerVersion


def create_client(client_class, *topics, **config):
    """Retries the constructor, whose version probe has a timeout of only 2 s."""
    for _ in range(30):
        try:
            return client_class(*topics, **config)
        except (NoBrokersAvailable, UnrecognizedBrokerVersion):
            logging.exception("cannot create %s", client_class.__name__)
    raise NoBrokersAvailable


def produce_lines(servers, topic):
    producer = create_client(KafkaProducer, bootstrap_servers=servers)
    results = queue.Queue()

    def send_lines():
        for line in sys.stdin.buffer:
            key, value = line.strip().split(b":")
            results.put((key, value, producer.send(topic, value, key)))
        results.put(None)

    threading.Thread(target=send_lines, daemon=True).start()
    # Version 2.0 defaults to retries=0, so the application must resend after a retriable error.
    for key, value, result in iter(results.get, None):
        while not is_acknowledged(result):
            print("resent", value.decode(), flush=True)
            result = producer.send(topic, value, key)
    producer.close()


def is_acknowledged(result):
    try:
        result.get()
    except KafkaError as error:
        if not error.retriable:
            raise
        return False
    return True


def consume_values(servers, topic):
    input_reader = threading.Thread(target=sys.stdin.read, daemon=True)
    input_reader.start()
    consumer = create_client(KafkaConsumer, topic, bootstrap_servers=servers, group_id=topic)
    while input_reader.is_alive():
        for records in consumer.poll(200).values():
            for record in records:
                print(record.value.decode(), flush=True)
    consumer.close()


def print_value_at(servers, topic, offset):
    consumer = create_client(KafkaConsumer, bootstrap_servers=servers)
    partition = TopicPartition(topic, 0)
    consumer.assign([partition])
    consumer.seek(partition, int(offset))
    print(next(consumer).value.decode())
    consumer.close()


def run_transactions(servers: list[str], topic: str, transactional_id: str) -> None:
    producer = create_client(
        KafkaProducer, bootstrap_servers=servers, transactional_id=transactional_id
    )
    producer.init_transactions()
    for line in map(bytes.strip, sys.stdin.buffer):
        producer.begin_transaction()
        producer.send(topic, b"aborted", line).get()
        producer.abort_transaction()
        producer.begin_transaction()
        producer.send(topic, line, line).get()
        producer.commit_transaction()
        print(line.decode(), flush=True)
    producer.close()


logging.basicConfig(level=logging.WARNING)
COMMANDS = {
    "produce": produce_lines,
    "consume": consume_values,
    "seek": print_value_at,
    "transact": run_transactions,
}
COMMANDS[sys.argv[1]](sys.argv[2].split(","), *sys.argv[3:])
