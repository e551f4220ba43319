"""A minimal synchronous Kafka protocol client, for requests that kcat cannot send."""

import collections
import functools
import gzip
import io
import socket
import struct
import time
from collections.abc import Sequence
from typing import Any

CRC32C_POLYNOMIAL = 0x82F63B78
CRC32C_TABLE = [
    functools.reduce(lambda crc, _: crc >> 1 ^ CRC32C_POLYNOMIAL * (crc & 1), range(8), byte)
    for byte in range(256)
]
LATEST, EARLIEST, MAX_TIMESTAMP = -1, -2, -3
ProduceResult = collections.namedtuple(
    "ProduceResult", "error_code base_offset log_append_time log_start_offset"
)
FetchResult = collections.namedtuple(
    "FetchResult", "error_code high_watermark log_start_offset batches"
)
BatchHeader = collections.namedtuple(
    "BatchHeader", "base_offset end_offset attributes max_timestamp record_count"
)


def pack_fields(layout: str, *values: Any) -> bytes:
    return struct.pack(">" + layout, *values)


def encode_string(text: str | None) -> bytes:
    return (
        pack_fields("h", -1)
        if text is None
        else pack_fields("h", len(text.encode())) + text.encode()
    )


def encode_bytes(data: bytes) -> bytes:
    return pack_fields("i", len(data)) + data


def encode_array(items: Sequence[bytes]) -> bytes:
    return pack_fields("i", len(items)) + b"".join(items)


def encode_varint(value: int) -> bytes:
    value, output = value << 1 ^ value >> 63, bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes(output) + bytes([value])


def compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC32C_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def encode_record(
    offset_delta: int, timestamp_delta: int, key: bytes | None, value: bytes | None
) -> bytes:
    body = b"\0" + encode_varint(timestamp_delta) + encode_varint(offset_delta)
    for field in key, value:
        body += encode_varint(-1) if field is None else encode_varint(len(field)) + field
    return encode_varint(len(body) + 1) + body + b"\0"


def wrap_records(
    payload: bytes,
    record_count: int,
    codec: int,
    timestamps: list[int],
    producer_id: int = -1,
    sequence: int = -1,
    epoch: int = 0,
) -> bytes:
    body = (
        pack_fields(
            "hiqqqhii",
            codec,
            record_count - 1,
            timestamps[0],
            max(timestamps),
            producer_id,
            min(producer_id, epoch),
            sequence,
            record_count,
        )
        + payload
    )
    return pack_fields("qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body


def encode_batch(
    values: Sequence[bytes | None],
    keys: Sequence[bytes | None] | None = None,
    timestamps: list[int] | None = None,
    is_compressed: bool = False,
    producer_id: int = -1,
    sequence: int = -1,
    epoch: int = 0,
) -> bytes:
    timestamps = timestamps or [int(time.time() * 1000)] * len(values)
    payload = b"".join(
        encode_record(index, timestamps[index] - timestamps[0], keys and keys[index], value)
        for index, value in enumerate(values)
    )
    return wrap_records(
        gzip.compress(payload) if is_compressed else payload,
        len(values),
        int(is_compressed),
        timestamps,
        producer_id,
        sequence,
        epoch,
    )


def parse_batch_headers(data: bytes) -> list[BatchHeader]:
    """Ignores a truncated last batch."""
    headers, position = [], 0
    while position + 61 <= len(data):
        base_offset, length, attributes, last_delta, max_timestamp, record_count = (
            struct.unpack_from(">qi9xhi8xq14xi", data, position)
        )
        position += 12 + length
        if position <= len(data):
            headers.append(
                BatchHeader(
                    base_offset,
                    base_offset + last_delta + 1,
                    attributes,
                    max_timestamp,
                    record_count,
                )
            )
    return headers


class Response(io.BytesIO):
    def read_fields(self, layout: str) -> Any:
        values = struct.unpack(">" + layout, self.read(struct.calcsize(">" + layout)))
        return values[0] if len(values) == 1 else values

    def read_string(self) -> str:
        return self.read(max(0, self.read_fields("h"))).decode()

    def read_bytes(self) -> bytes:
        return self.read(max(0, self.read_fields("i")))

    def read_partition_count(self) -> int:
        """Reads the header of a one-element topic array."""
        self.read_fields("i")
        self.read_string()
        return self.read_fields("i")


class Connection:
    """Connects to the first address of bootstrap, which must lead every partition: use one broker per region."""

    def __init__(self, bootstrap: str, timeout_s: float = 200, source_host: str = "") -> None:
        host, port = bootstrap.split(",")[0].rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout_s, (source_host, 0))
        self.input = self.socket.makefile("rb")

    def send_request(self, api_key: int, version: int, body: bytes) -> Response:
        self.write_request(api_key, version, body)
        return self.read_response()

    def write_request(self, api_key: int, version: int, body: bytes) -> None:
        self.socket.sendall(
            encode_bytes(pack_fields("hhi", api_key, version, 0) + encode_string("bar") + body)
        )

    def read_response(self) -> Response:
        return Response(self.input.read(struct.unpack(">i", self.input.read(4))[0])[4:])

    def create_topic(
        self, topic: str, partition_count: int = 1, configs: dict[str, Any] | None = None
    ) -> None:
        settings = [
            encode_string(key) + encode_string(str(value)) for key, value in (configs or {}).items()
        ]
        entry = (
            encode_string(topic)
            + pack_fields("ihi", partition_count, -1, 0)
            + encode_array(settings)
        )
        response = self.send_request(19, 4, encode_array([entry]) + pack_fields("i?", 30000, False))
        response.read_fields("ii")
        response.read_string()
        assert response.read_fields("h") == 0, f"CreateTopics {topic}: {response.read_string()}"
        deadline = time.time() + 30
        while any(self.list_offset(topic, LATEST, index)[0] for index in range(partition_count)):
            assert time.time() < deadline, (
                f"topic {topic} has a partition without a leader after 30 s"
            )
            time.sleep(0.1)

    def init_producer_id(self) -> int:
        return self.send_request(22, 1, encode_string(None) + pack_fields("i", 60000)).read_fields(
            "ihq"
        )[2]

    def produce_batch(self, topic: str, batch: bytes, partition: int = 0) -> ProduceResult:
        self.write_batch(topic, batch, partition)
        return self.read_produce_result()

    def write_batch(self, topic: str, batch: bytes, partition: int = 0) -> None:
        entry = encode_string(topic) + encode_array(
            [pack_fields("i", partition) + encode_bytes(batch)]
        )
        self.write_request(
            0, 7, encode_string(None) + pack_fields("hi", -1, 30000) + encode_array([entry])
        )

    def read_produce_result(self) -> ProduceResult:
        response = self.read_response()
        response.read_partition_count()
        return ProduceResult(*response.read_fields("4xhqqq"))

    def list_offset(self, topic: str, timestamp: int, partition: int = 0) -> tuple[int, int, int]:
        """Returns (error code, timestamp, offset)."""
        name = bytes([len(topic) + 1]) + topic.encode()
        response = self.send_request(
            2,
            7,
            pack_fields("xibb", -1, 0, 2)
            + name
            + pack_fields("biiq3x", 2, partition, -1, timestamp),
        )
        return response.read_fields(f"{11 + len(name)}xhqq")

    def fetch_partitions(
        self,
        topic: str,
        offsets: dict[int, int],
        max_wait_ms: int = 500,
        min_bytes: int = 1,
        max_bytes: int = 50 << 20,
        partition_max_bytes: int = 1 << 20,
    ) -> dict[int, FetchResult]:
        """offsets maps a partition index to its fetch offset. Returns a FetchResult by partition index."""
        partitions = [
            pack_fields("iiqqi", index, -1, offset, -1, partition_max_bytes)
            for index, offset in offsets.items()
        ]
        response = self.send_request(
            1,
            10,
            pack_fields("iiiibii", -1, max_wait_ms, min_bytes, max_bytes, 0, 0, -1)
            + encode_array([encode_string(topic) + encode_array(partitions)])
            + encode_array([]),
        )
        response.read_fields("ihi")
        results = {}
        for _ in range(response.read_partition_count()):
            index, error_code, high_watermark, log_start_offset = response.read_fields("ihq8xq4x")
            results[index] = FetchResult(
                error_code,
                high_watermark,
                log_start_offset,
                parse_batch_headers(response.read_bytes()),
            )
        return results

    def delete_records(self, topic: str, offset: int) -> tuple[int, int]:
        """Returns (low watermark, error code) of partition 0."""
        entry = encode_string(topic) + encode_array([pack_fields("iq", 0, offset)])
        response = self.send_request(21, 1, encode_array([entry]) + pack_fields("i", 30000))
        response.read_fields("i")
        response.read_partition_count()
        return response.read_fields("4xqh")

    def find_coordinator(self, group: str) -> str | None:
        """Returns the coordinator's address, or None after an error."""
        response = self.send_request(10, 0, encode_string(group))
        error_code, _ = response.read_fields("hi")
        return None if error_code else f"{response.read_string()}:{response.read_fields('i')}"

    def find_transaction_coordinator(self, transactional_id: str) -> int:
        """Returns the coordinator's node id."""
        response = self.send_request(10, 1, encode_string(transactional_id) + pack_fields("b", 1))
        response.read_fields("ih")
        response.read_string()
        return int(response.read_fields("i"))

    def commit_offset(
        self,
        group: str,
        topic: str,
        offset: int,
        leader_epoch: int = -1,
        generation: int = -1,
        member_id: str = "",
    ) -> int:
        """Returns the error code of partition 0."""
        entry = encode_string(topic) + encode_array(
            [pack_fields("iqi", 0, offset, leader_epoch) + encode_string("")]
        )
        response = self.send_request(
            8,
            6,
            encode_string(group)
            + pack_fields("i", generation)
            + encode_string(member_id)
            + encode_array([entry]),
        )
        response.read_fields("i")
        response.read_partition_count()
        return response.read_fields("4xh")

    def fetch_offset(self, group: str, topic: str) -> tuple[int, int, int]:
        """Returns (error code, committed offset, leader epoch) of partition 0."""
        response = self.send_request(
            9,
            5,
            encode_string(group) + encode_array([encode_string(topic) + pack_fields("ii", 1, 0)]),
        )
        group_error_code = struct.unpack(">h", response.getvalue()[-2:])[0]
        if group_error_code:
            return group_error_code, -1, -1
        response.read_fields("i")
        response.read_partition_count()
        offset, leader_epoch = response.read_fields("4xqi")
        response.read_string()
        return response.read_fields("h"), offset, leader_epoch

    def join_group(
        self,
        group: str,
        topic: str,
        member_id: str = "",
        user_data: bytes = b"",
        rebalance_timeout_ms: int = 60000,
    ) -> tuple[int, int, str]:
        """Returns (error code, generation, member id)."""
        subscription = (
            pack_fields("h", 0) + encode_array([encode_string(topic)]) + encode_bytes(user_data)
        )
        response = self.send_request(
            11,
            3,
            encode_string(group)
            + pack_fields("ii", 45000, rebalance_timeout_ms)
            + encode_string(member_id)
            + encode_string("consumer")
            + encode_array([encode_string("range") + encode_bytes(subscription)]),
        )
        error_code, generation = response.read_fields("4xhi")
        return error_code, generation, [response.read_string() for _ in range(3)][2]

    def sync_group(self, group: str, generation: int, member_id: str) -> int:
        member = encode_string(group) + pack_fields("i", generation) + encode_string(member_id)
        return self.send_request(
            14, 2, member + encode_array([encode_string(member_id) + encode_bytes(b"")])
        ).read_fields("4xh")

    def send_heartbeat(self, group: str, generation: int, member_id: str) -> int:
        member = encode_string(group) + pack_fields("i", generation) + encode_string(member_id)
        return self.send_request(12, 2, member).read_fields("4xh")
