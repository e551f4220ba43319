"""Runs a scenario's cluster commands against Apache Kafka from .build/clients/kafka.

Brokers 1 and 2 replicate every partition, and node 0 is the controller. Each region is a listener
of both brokers behind its own FaultProxy, so isolating a region cuts off its clients.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.fault_proxy import FaultProxy
from lib.kafka_wire import Connection, pack_fields

CLUSTER_ID = "c3RyZXRjaGxvZy10ZXN0cw"
CONTROLLER_ID = 0
BROKER_IDS = (1, 2)
REGIONS = ("a", "b", "c")
JVM_OPTIONS = ("-Xmx384m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")
# The mean round trip between the regions of a local Stretchlog cluster.
RESPONSE_DELAY_S = 0.03
# A node's port is the listener's base port plus its id.
BASE_PORTS = {"a": 29100, "b": 29110, "c": 29120, "internal": 29130, "controller": 29140}
PROXY_PORT_OFFSET = 100
ELECT_LEADERS = 43


class KafkaCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        # One loopback address per script lets several run side by side.
        self.host = "127." + ".".join(map(str, (0xC00000 | os.getpid()).to_bytes(3, "big")))
        self.java_command = [find_java(), *JVM_OPTIONS, "-cp", ".build/clients/kafka/*"]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.proxies = {region: FaultProxy(RESPONSE_DELAY_S) for region in REGIONS}
        self.replication_proxy = FaultProxy(0)
        self.direct_bootstrap = ",".join(
            self._format_address("internal", node_id) for node_id in BROKER_IDS
        )
        self.admin = AdminClient({"bootstrap.servers": self.direct_bootstrap, "log_level": 0})

    def run_command(
        self, *arguments: object, check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        words = list(map(str, arguments))
        match words:
            case ["topic", "create", name, "--partitions", partition_count, *options]:
                self._create_topic(name, int(partition_count), options)
            case ["local", "isolate", region]:
                self.proxies[region].hold_traffic()
            case ["local", "heal"]:
                for proxy in self.proxies.values():
                    proxy.release_traffic()
            case ["local", "kill-node", node_id]:
                # A supervisor restarts a crashed Stretchlog node too.
                self._restart_node(int(node_id), signal.SIGKILL)
            case ["local", "kill-node", node_id, "--hold"]:
                self.processes[int(node_id)].kill()
            case ["local", "start-node", node_id]:
                self._start_node(int(node_id))
                wait_until(self._has_all_brokers, 120, f"broker {node_id} has registered")
            case ["local", "pause-node", node_id]:
                self.processes[int(node_id)].send_signal(signal.SIGSTOP)
            case ["topic", "delete", name]:
                # The client may still take a killed broker for the controller.
                self.admin.list_topics(timeout=30)
                self.admin.delete_topics([name])[name].result()
            case ["broker", "restart", node_id, *_]:
                self._restart_node(int(node_id), signal.SIGTERM)
                self.wait_until_in_sync(120)
                self.elect_preferred_leaders()
            case _:
                sys.exit(f"the command {words} has no equivalent for Apache Kafka")
        return subprocess.CompletedProcess(words, 0, "", "")

    def get_region(self, region: str) -> Any:
        addresses = [self._format_advertised_address(region, node_id) for node_id in BROKER_IDS]
        brokers = [
            {"id": node_id, "pid": self.processes[node_id].pid, "address": address}
            for node_id, address in zip(BROKER_IDS, addresses, strict=True)
        ]
        return {"bootstrap": ",".join(addresses), "brokers": brokers}

    def get_status(self) -> Any:
        topics = self.admin.list_topics(timeout=30).topics.values()
        partitions = [partition for topic in topics for partition in topic.partitions.values()]
        return {
            "partitionCount": len(partitions),
            "leaderlessCount": sum(partition.leader < 0 for partition in partitions),
            "underReplicatedCount": sum(
                len(partition.isrs) < len(BROKER_IDS) for partition in partitions
            ),
        }

    def create_topic_on_first_broker(self, name: str) -> None:
        """Creates one partition, which broker 1 leads."""
        topic = NewTopic(name, 1, replica_assignment=[list(BROKER_IDS)])
        self.admin.create_topics([topic])[name].result()

    def elect_preferred_leaders(self) -> None:
        all_partitions_request = pack_fields("ii", -1, 10_000)
        Connection(self.direct_bootstrap).send_request(ELECT_LEADERS, 0, all_partitions_request)

    def start_nodes(self) -> None:
        for node_id in CONTROLLER_ID, *BROKER_IDS:
            path = self._write_properties(node_id)
            arguments = ["kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", str(path)]
            subprocess.run(self.java_command + arguments, check=True, capture_output=True)
            self._start_node(node_id)
        for listener, proxy in {**self.proxies, "internal": self.replication_proxy}.items():
            for node_id in BROKER_IDS:
                port = BASE_PORTS[listener] + node_id
                proxy.add_route((self.host, port + PROXY_PORT_OFFSET), (self.host, port))
        wait_until(self._has_all_brokers, 120, "the Kafka brokers have registered")
        # The first lookup of a coordinator creates the offsets topic.
        Connection(self.direct_bootstrap).find_coordinator("any")
        wait_until(lambda: self.get_status()["partitionCount"], 60, "the offsets topic exists")

    def send_clients_to_region(self, home_region: str) -> None:
        """Like client_cidrs: every region's bootstrap addresses advertise those of home_region."""
        for region, proxy in self.proxies.items():
            for node_id in BROKER_IDS:
                proxy.add_route(
                    (self.host, BASE_PORTS[region] + node_id + PROXY_PORT_OFFSET),
                    (self.host, BASE_PORTS[home_region] + node_id),
                )

    def move_delay_to_replication(self) -> None:
        """As in Stretchlog, a write then waits for a remote replica, not for the client's link."""
        self.replication_proxy.response_delay_s = RESPONSE_DELAY_S
        self.replication_proxy.close_connections()
        for proxy in self.proxies.values():
            proxy.response_delay_s = 0
        wait_until(self._has_all_brokers, 30, "the admin client has reconnected")

    def kill_nodes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def _has_all_brokers(self) -> bool:
        with contextlib.suppress(KafkaException):
            return len(self.admin.list_topics(timeout=2).brokers) == len(BROKER_IDS)
        return False

    def _create_topic(self, name: str, partition_count: int, options: Sequence[str]) -> None:
        require(set(options[::2]) <= {"--set"}, f"only --set is supported, but got {options}")
        config = dict(option.split("=", 1) for option in options[1::2])
        topic = NewTopic(name, partition_count, len(BROKER_IDS), config=config)
        self.admin.create_topics([topic])[name].result()
        wait_until(lambda: name in self.admin.list_topics(timeout=30).topics, 30, f"{name} exists")

    def _restart_node(self, node_id: int, stop_signal: signal.Signals) -> None:
        self.processes[node_id].send_signal(stop_signal)
        self.processes[node_id].wait()
        self._start_node(node_id)

    def _start_node(self, node_id: int) -> None:
        command = [*self.java_command, "kafka.Kafka", f"{self.directory}/{node_id}.properties"]
        with open(self.directory / f"{node_id}.log", "a") as log:
            self.processes[node_id] = subprocess.Popen(command, stdout=log, stderr=log)

    def _format_address(self, listener: str, node_id: int) -> str:
        return f"{self.host}:{BASE_PORTS[listener] + node_id}"

    def _format_advertised_address(self, listener: str, node_id: int) -> str:
        port_offset = 0 if listener == "controller" else PROXY_PORT_OFFSET
        return self._format_address(listener, node_id + port_offset)

    def _write_properties(self, node_id: int) -> Path:
        is_controller = node_id == CONTROLLER_ID
        listeners = ["controller"] if is_controller else [*REGIONS, "internal"]
        controller_address = self._format_address("controller", CONTROLLER_ID)
        properties = {
            "node.id": node_id,
            "process.roles": "controller" if is_controller else "broker",
            "controller.quorum.voters": f"{CONTROLLER_ID}@{controller_address}",
            "controller.listener.names": "CONTROLLER",
            "inter.broker.listener.name": "INTERNAL",
            "listener.security.protocol.map": ",".join(
                f"{name.upper()}:PLAINTEXT" for name in BASE_PORTS
            ),
            "listeners": ",".join(
                f"{name.upper()}://{self._format_address(name, node_id)}" for name in listeners
            ),
            "advertised.listeners": ",".join(
                f"{name.upper()}://{self._format_advertised_address(name, node_id)}"
                for name in listeners
            ),
            "log.dirs": self.directory / f"data-{node_id}",
            "auto.create.topics.enable": "false",
            "default.replication.factor": len(BROKER_IDS),
            "offsets.topic.replication.factor": len(BROKER_IDS),
            "offsets.topic.num.partitions": 4,
            "transaction.state.log.replication.factor": len(BROKER_IDS),
            "transaction.state.log.min.isr": 1,
            "transaction.state.log.num.partitions": 1,
            # The defaults need 128 MB of heap, and 20 MB of disk per partition.
            "log.cleaner.dedupe.buffer.size": 8 << 20,
            "log.index.size.max.bytes": 100_000,
        }
        path = self.directory / f"{node_id}.properties"
        path.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))
        return path


@contextlib.contextmanager
def start_kafka_cluster() -> Iterator[KafkaCluster]:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    cluster = KafkaCluster(Path(tempfile.mkdtemp(prefix="stretchlog-kafka-")))
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.kill_nodes()
        shutil.rmtree(cluster.directory, ignore_errors=True)
