"""Apache Kafka in KRaft mode, with one replica per region and settings for a WAN."""

import json
import subprocess
from pathlib import Path

from java_tools import find_java
from layout import Node
from system import System
from workload import HARNESS_DIRECTORY, write_properties

CLUSTER_ID = "aGFybmVzcy1rYWZrYS0wMQ"
LIB_DIRECTORY = HARNESS_DIRECTORY / "build/kafka"

# A buffer size of -1 selects TCP autotuning, which net.core.rmem_max does not cap.
WAN_SETTINGS = {
    "min.insync.replicas": 2,
    "unclean.leader.election.enable": "false",
    "auto.create.topics.enable": "false",
    "offsets.topic.replication.factor": 3,
    "replica.selector.class": "org.apache.kafka.common.replica.RackAwareReplicaSelector",
    "socket.send.buffer.bytes": -1,
    "socket.receive.buffer.bytes": -1,
    "replica.socket.receive.buffer.bytes": -1,
    "socket.listen.backlog.size": 4096,
    "num.replica.fetchers": 4,
    "replica.fetch.max.bytes": 4194304,
    "replica.fetch.response.max.bytes": 33554432,
    "num.network.threads": 3,
    "num.io.threads": 8,
    "queued.max.requests": 2000,
    "max.incremental.fetch.session.cache.slots": 10000,
    "num.recovery.threads.per.data.dir": 8,
    # With a large device readahead, the first write to each 10 MiB sparse index file fills the
    # page cache with zeros.
    "log.index.size.max.bytes": 262144,
}
# log.flush.interval.messages is the broker-wide form of flush.messages. fsync blocks request
# handler and replica fetcher threads, so both pools are larger.
FSYNC_SETTINGS = {
    "log.flush.interval.messages": 1,
    "num.io.threads": 32,
    "num.replica.fetchers": 16,
}
JVM_OPTIONS = [
    "-XX:+UseG1GC",
    "-XX:MaxGCPauseMillis=20",
    "-XX:InitiatingHeapOccupancyPercent=35",
    "-XX:+ExplicitGCInvokesConcurrent",
]
LOG_CONFIGURATION = """appender.console.type=Console
appender.console.name=console
appender.console.layout.type=PatternLayout
appender.console.layout.pattern=%d %p %c{1} %m%n
rootLogger.level=${env:KAFKA_LOG_LEVEL:-WARN}
rootLogger.appenderRef.console.ref=console
"""


class KafkaSystem(System):
    def write_configuration(self) -> None:
        (self.deployment.directory / "log4j2.properties").write_text(LOG_CONFIGURATION)
        for node in self.deployment.layout.list_nodes():
            write_properties(
                self._get_settings_file(node),
                {**self._build_node_settings(node), **self.get_tuning_settings()},
            )

    def prepare_node(self, node: Node, is_new_cluster: bool) -> None:
        if not (self.deployment.get_data_directory(node) / "meta.properties").exists():
            command = self._build_java_command(["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"])
            command += ["kafka.tools.StorageTool", "format", "-t", CLUSTER_ID]
            subprocess.run(
                [*command, "-c", self._get_settings_file(node)],
                check=True,
                stdout=subprocess.DEVNULL,
            )

    def build_command(self, node: Node) -> list[str]:
        heap = self.deployment.get_heap_size(node)
        page_options = ["-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages"]
        heap_options = [f"-Xms{heap}", f"-Xmx{heap}", *page_options]
        command = self._build_java_command(heap_options + JVM_OPTIONS)
        return [*command, "kafka.Kafka", str(self._get_settings_file(node))]

    def describe_settings(self) -> dict[str, object]:
        controllers = self.deployment.layout.controllers
        state_file = (
            self.deployment.get_data_directory(controllers[1]) / "__cluster_metadata-0/quorum-state"
        )
        leader_id = json.loads(state_file.read_text())["leaderId"]
        return {
            "version": next(LIB_DIRECTORY.glob("kafka_*.jar")).stem,
            "active_controller": [node.label for node in controllers if node.node_id == leader_id],
            "jvm_options": JVM_OPTIONS,
            "settings": self.get_tuning_settings(),
        }

    def get_workload_values(self) -> dict[str, str]:
        # Rack-aware placement needs every broker to be registered when the topics are created.
        return {
            "consumer.config.client.rack": "{region}",
            "min.brokers": str(len(self.deployment.layout.brokers)),
        }

    def get_tuning_settings(self) -> dict[str, object]:
        return {**WAN_SETTINGS, **self.deployment.server_settings}

    def _build_node_settings(self, node: Node) -> dict[str, object]:
        voters = (
            f"{voter.node_id}@{voter.host}:{voter.peer_port}"
            for voter in self.deployment.layout.controllers
        )
        settings: dict[str, object] = {
            "node.id": node.node_id,
            "process.roles": "controller" if node.is_controller else "broker",
            "controller.quorum.voters": ",".join(voters),
            "controller.listener.names": "CONTROLLER",
            "listener.security.protocol.map": (
                "CONTROLLER:PLAINTEXT,CLIENT:PLAINTEXT,PEER:PLAINTEXT"
            ),
            "log.dirs": self.deployment.get_data_directory(node),
        }
        if node.is_controller:
            settings["listeners"] = f"CONTROLLER://{node.host}:{node.peer_port}"
        else:
            # Replication has its own listener, and therefore its own network threads.
            settings["listeners"] = (
                f"CLIENT://{node.host}:{node.service_port},PEER://{node.host}:{node.peer_port}"
            )
            settings["inter.broker.listener.name"] = "PEER"
            settings["broker.rack"] = node.region
        return settings

    def _get_settings_file(self, node: Node) -> Path:
        return self.deployment.directory / f"{node.label}.properties"

    def _build_java_command(self, jvm_options: list[str]) -> list[str]:
        if not LIB_DIRECTORY.is_dir():
            raise FileNotFoundError(f"{LIB_DIRECTORY} does not exist: run harness/build.sh")
        log_option = f"-Dlog4j2.configurationFile={self.deployment.directory}/log4j2.properties"
        return [find_java(), log_option, "-cp", f"{LIB_DIRECTORY}/*", *jvm_options]


class KafkaFsyncSystem(KafkaSystem):
    """Kafka with an fsync for every message."""

    def get_tuning_settings(self) -> dict[str, object]:
        return {**WAN_SETTINGS, **FSYNC_SETTINGS, **self.deployment.server_settings}
