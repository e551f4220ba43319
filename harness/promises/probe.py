#!/usr/bin/env python3
"""Records from one region which brokers answer a Kafka request, and the cluster's status."""

import argparse
import contextlib
import functools
import itertools
import socket
import ssl
import struct
import time
from pathlib import Path

from history import TOPICS, HistoryWriter, get_time_ms
from machine import start_daemon
from topology import Node, Topology

PROBE_TIMEOUT_S = 0.7
# Size, API key 18, version 0, correlation id 1 and a null client id.
API_VERSIONS_REQUEST = struct.pack(">ihhih", 10, 18, 0, 1, -1)


def is_answering(connection: socket.socket, broker: Node, tls: ssl.SSLContext | None) -> bool:
    with tls.wrap_socket(connection, server_hostname=broker.host) if tls else connection as stream:
        stream.sendall(API_VERSIONS_REQUEST)
        return bool(stream.recv(65536))


def probe_broker(history: HistoryWriter, broker: Node, tls: ssl.SSLContext | None) -> None:
    address = broker.host, broker.service_port
    history.write_event("address", broker.region, broker.node_id, ":".join(map(str, address)))
    result = 0
    while True:
        start_ms = get_time_ms()
        previous_result, result = result, 0
        with contextlib.suppress(OSError):
            connection = socket.create_connection(address, PROBE_TIMEOUT_S)
            try:
                result = int(is_answering(connection, broker, tls))
            except TimeoutError:
                history.write_event("late", broker.node_id, start_ms)
        history.write_event("probe", broker.region, broker.node_id, start_ms, result)
        if result > previous_result:
            history.write_event("answer", broker.node_id, get_time_ms())
        time.sleep(0.2)


def probe_peer_port(history: HistoryWriter, address: tuple[str, int], *event: object) -> None:
    while True:
        start_ms = get_time_ms()
        with contextlib.suppress(OSError), socket.create_connection(address, PROBE_TIMEOUT_S):
            history.write_event(*event, start_ms)
        time.sleep(0.5)


@functools.cache
def start_added_broker_probe(history: HistoryWriter, region: str, peer_address: str) -> None:
    host, port = peer_address.rsplit(":", 1)
    start_daemon(probe_peer_port, history, (host, int(port)), "added", region)


def record_status(history: HistoryWriter, topology: Topology, region: str) -> None:
    try:
        status = topology.call_admin_api(region, "status")
    except OSError:
        return
    if status["isStale"]:
        return
    names = ["underReplicatedCount", "misplacedCount", "moveCount"]
    history.write_event("status", get_time_ms(), *(status[name] for name in names))
    configured_ids = {node.node_id for node in topology.nodes}
    for broker in status["brokers"]:
        if broker["id"] not in configured_ids:
            start_added_broker_probe(history, broker["region"], broker["peerAddress"])
        if (broker.get("impairment") or {}).get("state") == "degraded":
            history.write_event("degraded", broker["id"], get_time_ms())
        if broker["isDraining"]:
            history.write_event("draining", broker["id"], get_time_ms())
        count = broker["counters"].get("electionWinCount")
        if count is not None:
            history.write_event("elections", broker["id"], broker["incarnation"], count)


def record_placement(history: HistoryWriter, topology: Topology, region: str) -> None:
    """Counts the target of a move once it is more than a learner."""
    with contextlib.suppress(OSError):
        replica_ids = {
            f"{topic}-{partition['partition']}": set(partition["replicaIds"])
            for topic in [*TOPICS, "idle"]
            for partition in topology.call_admin_api(region, f"topics/{topic}")["partitions"]
        }
        for move in topology.call_admin_api(region, "moves"):
            if move["phase"] != "COPYING" and move["partition"] in replica_ids:
                replica_ids[move["partition"]].add(move["targetNodeId"])
        replica_sets = {",".join(map(str, sorted(ids))) for ids in replica_ids.values()}
        history.write_event("placement", get_time_ms(), *replica_sets)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Topology, metavar="config_directory")
    parser.add_argument("region")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    topology, tls = arguments.topology, None
    if topology.has_client_security:
        tls = ssl.create_default_context(cafile=topology.get_secret_file("listener.crt"))
    history = HistoryWriter(arguments.output_directory, arguments.region, "probe")
    for broker in topology.list_nodes(role="broker"):
        start_daemon(probe_broker, history, broker, tls)
    for node in topology.nodes:
        start_daemon(probe_peer_port, history, (node.host, node.peer_port), "peer", node.node_id)
    for poll_index in itertools.count():
        record_status(history, topology, arguments.region)
        if poll_index % 10 == 0:
            record_placement(history, topology, arguments.region)
        time.sleep(1)


if __name__ == "__main__":
    main()
