"""An idempotent librdkafka producer whose log callback runs on the library's broker threads."""

import ctypes
from collections.abc import Callable

from lib.acceptance import require

PRODUCER_TYPE = 0
COPY_PAYLOAD = 2


class Message(ctypes.Structure):
    """The first fields of rd_kafka_message_t."""

    _fields_ = (
        ("error", ctypes.c_int),
        ("topic", ctypes.c_void_p),
        ("partition", ctypes.c_int32),
        ("payload", ctypes.c_void_p),
        ("length", ctypes.c_size_t),
        ("key", ctypes.c_void_p),
        ("key_length", ctypes.c_size_t),
        ("offset", ctypes.c_int64),
    )


LogCallback = ctypes.CFUNCTYPE(
    None, ctypes.c_void_p, ctypes.c_int, ctypes.c_char_p, ctypes.c_char_p
)
ReportCallback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.POINTER(Message), ctypes.c_void_p)


class Handle(ctypes.c_void_p):
    """Unlike its base class, it is not converted to an int when a function returns it."""


library = ctypes.CDLL("librdkafka.so.1")
for constructor in library.rd_kafka_conf_new, library.rd_kafka_new, library.rd_kafka_topic_new:
    constructor.restype = Handle


class LibrdkafkaProducer:
    def __init__(self, address: str, topic: str, on_log: Callable[[bytes], None]) -> None:
        # Only the records that were reported as delivered.
        self.offsets_by_value: dict[str, int] = {}
        self.log_callback = LogCallback(lambda _client, _level, _facility, text: on_log(text))
        self.report_callback = ReportCallback(
            lambda _client, message, _opaque: self.store_report(message.contents)
        )
        config = library.rd_kafka_conf_new()
        settings = {"bootstrap.servers": address, "enable.idempotence": "true", "debug": "msg"}
        for name, value in settings.items():
            result = library.rd_kafka_conf_set(config, name.encode(), value.encode(), None, 0)
            require(result == 0, f"librdkafka refuses {name}={value}")
        library.rd_kafka_conf_set_log_cb(config, self.log_callback)
        library.rd_kafka_conf_set_dr_msg_cb(config, self.report_callback)
        self.client = library.rd_kafka_new(PRODUCER_TYPE, config, None, 0)
        self.topic = library.rd_kafka_topic_new(self.client, topic.encode(), None)

    def store_report(self, message: Message) -> None:
        if not message.error:
            value = ctypes.string_at(message.payload, message.length).decode()
            self.offsets_by_value[value] = message.offset

    def send_record(self, partition: int, value: str) -> None:
        length, key_length = ctypes.c_size_t(len(value)), ctypes.c_size_t(0)
        library.rd_kafka_produce(
            self.topic, partition, COPY_PAYLOAD, value.encode(), length, None, key_length, None
        )

    def flush_records(self) -> None:
        """Waits up to 10 s; after a fatal error, some records never get a report."""
        library.rd_kafka_flush(self.client, 10_000)

    def has_fatal_error(self) -> bool:
        return bool(library.rd_kafka_fatal_error(self.client, None, 0))

    def close(self) -> None:
        library.rd_kafka_topic_destroy(self.topic)
        library.rd_kafka_destroy(self.client)
