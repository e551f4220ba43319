"""A delayed batch of an aborted transaction must not be committed by the next one.

The network between a librdkafka producer and its broker fails with two batches in flight, and the
application aborts. librdkafka then uses their sequences again. The old connection's bytes arrive
during the next transaction, as TCP retransmits them. With --control they never arrive.
With --renamed the broker does not recognize librdkafka.
"""

import contextlib
import socket
import struct
import sys
import time

from confluent_kafka import Producer

from lib.acceptance import Cluster, require, wait_until
from lib.fault_proxy import start_thread
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "orders"
UNKNOWN_SOFTWARE = {"client.software.name": "ledger", "client.software.version": "1.0"}
PRODUCE_API_KEY = b"\0\0"


def read_frame(connection: socket.socket) -> bytes:
    header = connection.recv(4, socket.MSG_WAITALL)
    if len(header) < 4:
        raise ConnectionError("the peer has closed the connection")
    return header + connection.recv(int.from_bytes(header, "big"), socket.MSG_WAITALL)


class DelayingProxy:
    """Advertises itself instead of the brokers, and can delay Produce requests."""

    def __init__(self, bootstrap: str) -> None:
        self.is_cut = False
        self.clients: list[socket.socket] = []
        self.delayed_requests: list[tuple[socket.socket, bytes]] = []
        self.replacements: dict[bytes, bytes] = {}
        for broker_address in bootstrap.split(","):
            host, port = broker_address.rsplit(":", 1)
            listener = socket.create_server((host, 0))
            proxy_port = listener.getsockname()[1]
            self.address = f"{host}:{proxy_port}"
            old, new = (host.encode() + struct.pack(">i", each) for each in (int(port), proxy_port))
            self.replacements[old] = new
            start_thread(self._accept_connections, listener, (host, int(port)))

    def close_clients(self) -> None:
        for client in self.clients:
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

    def deliver_delayed_requests(self) -> None:
        for server, frame in self.delayed_requests:
            server.sendall(frame)

    def _accept_connections(self, listener: socket.socket, target: tuple[str, int]) -> None:
        while True:
            client, _ = listener.accept()
            if self.is_cut:
                client.close()
                continue
            self.clients.append(client)
            server = socket.create_connection(target)
            start_thread(self._forward_requests, client, server)
            start_thread(self._forward_responses, server, client)

    def _forward_requests(self, client: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                frame = read_frame(client)
                if not self.is_cut:
                    server.sendall(frame)
                elif frame[4:6] == PRODUCE_API_KEY:
                    self.delayed_requests.append((server, frame))

    def _forward_responses(self, server: socket.socket, client: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                frame = read_frame(server)
                for old, new in self.replacements.items():
                    frame = frame.replace(old, new)
                client.sendall(frame)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    proxy = DelayingProxy(cluster.get_region("a")["bootstrap"])
    producer = Producer(
        {"bootstrap.servers": proxy.address, "transactional.id": "ledger"}
        | (UNKNOWN_SOFTWARE if "--renamed" in sys.argv else {})
    )

    def send_value(value: str, timeout_s: float = 30) -> None:
        producer.produce(
            TOPIC,
            value,
            on_delivery=lambda error, message: print(value, error or f"offset {message.offset()}"),
        )
        producer.flush(timeout_s)

    producer.init_transactions(30)
    producer.begin_transaction()
    send_value("ABORTED-0")
    proxy.is_cut = True
    for count in 1, 2:
        send_value(f"ABORTED-{count}", 0)
        wait_until(lambda: len(proxy.delayed_requests) == count, 10, "a request in flight")
    proxy.close_clients()
    time.sleep(1)
    start_thread(lambda: (time.sleep(1), setattr(proxy, "is_cut", False)))
    producer.abort_transaction(60)
    producer.begin_transaction()
    send_value("committed-1")
    if not IS_CONTROL:
        proxy.deliver_delayed_requests()
    time.sleep(2)
    send_value("committed-2")
    require(len(producer) == 0, "a record has no result after 30 s")
    producer.commit_transaction(30)
    time.sleep(3)
    expected, values = ["committed-1", "committed-2"], cluster.consume_lines("b", TOPIC)
    return None if values == expected else f"expected {expected}, got {values}"


run_scenario(find_violation, "--brokers-per-region", 1)
