"""The confluent-kafka driver; ClientDriver in the tests defines the commands."""

import sys
import threading

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition


def parse_settings(settings):
    return dict(setting.split("=") for setting in settings)


def produce_lines(config, topic, *settings):
    errors = []
    producer = Producer({**config, **parse_settings(settings)})
    for line in sys.stdin:
        key, value = line.strip().split(":")
        producer.produce(topic, value, key, on_delivery=lambda error, _: errors.append(error))
        producer.poll(0)
    producer.flush()
    for error in filter(None, errors):
        raise KafkaException(error)


def consume_values(config, topic, *settings):
    input_reader = threading.Thread(target=sys.stdin.read, daemon=True)
    input_reader.start()
    consumer = Consumer({**config, "group.id": topic, **parse_settings(settings)})
    consumer.subscribe([topic])
    while input_reader.is_alive():
        message = consumer.poll(0.2)
        if message is None:
            continue
        if message.error() is None:
            print(message.value().decode(), flush=True)
        elif message.error().fatal():
            raise KafkaException(message.error())
        else:
            print(message.error(), file=sys.stderr)
    consumer.close()


def print_value_at(config, topic, offset):
    consumer = Consumer({**config, "group.id": f"{topic}-seek"})
    consumer.assign([TopicPartition(topic, 0, int(offset))])
    print(consumer.poll(120).value().decode())
    consumer.close()


def run_transactions(config, topic, transactional_id):
    producer = Producer({**config, "transactional.id": transactional_id})
    producer.init_transactions(120)
    for line in map(str.strip, sys.stdin):
        producer.begin_transaction()
        producer.produce(topic, "aborted", line)
        producer.flush(120)
        producer.abort_transaction(120)
        producer.begin_transaction()
        producer.produce(topic, line, line)
        producer.commit_transaction(120)
        print(line, flush=True)


COMMANDS = {
    "produce": produce_lines,
    "consume": consume_values,
    "seek": print_value_at,
    "transact": run_transactions,
}
COMMANDS[sys.argv[1]]({"bootstrap.servers": sys.argv[2]}, *sys.argv[3:])
