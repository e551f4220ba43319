"""A TCP proxy on loopback that delays responses, and can hold traffic or close connections."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable

Address = tuple[str, int]
ChunkQueue = queue.Queue[tuple[float, bytes]]


def start_thread(task: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=task, args=arguments, daemon=True).start()


class FaultProxy:
    def __init__(self, response_delay_s: float) -> None:
        self.response_delay_s = response_delay_s
        self.sockets: list[socket.socket] = []
        self.targets: dict[Address, Address] = {}
        self.forwarding_event = threading.Event()
        self.forwarding_event.set()

    def add_route(self, listen_address: Address, target_address: Address) -> None:
        """For a known listen_address, only changes the target of its later connections."""
        is_new = listen_address not in self.targets
        self.targets[listen_address] = target_address
        if is_new:
            listener = socket.create_server(listen_address)
            start_thread(self._accept_connections, listener, listen_address)

    def hold_traffic(self) -> None:
        """Like a silent cut: connections stay open, and their bytes arrive after release_traffic."""
        self.forwarding_event.clear()

    def release_traffic(self) -> None:
        self.forwarding_event.set()

    def close_connections(self) -> None:
        sockets, self.sockets = self.sockets, []
        for connection in sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self, listener: socket.socket, listen_address: Address) -> None:
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(self.targets[listen_address])
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for source, target in (client, server), (server, client):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks: ChunkQueue = queue.Queue()
                delay_s = self.response_delay_s if source is server else 0
                start_thread(self._read_chunks, source, chunks, delay_s)
                start_thread(self._write_chunks, target, chunks)

    def _read_chunks(self, source: socket.socket, chunks: ChunkQueue, delay_s: float) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                chunks.put((time.monotonic() + delay_s, data))
        chunks.put((0, b""))

    def _write_chunks(self, target: socket.socket, chunks: ChunkQueue) -> None:
        with contextlib.suppress(OSError):
            for due_s, data in iter(chunks.get, (0, b"")):
                time.sleep(max(0, due_s - time.monotonic()))
                self.forwarding_event.wait()
                target.sendall(data)
            self.forwarding_event.wait()
            # A full shutdown would reset a peer that still sends, and drop its unread responses.
            target.shutdown(socket.SHUT_WR)
