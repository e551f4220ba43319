"""Runs the steps of docs/migration.md between one Apache Kafka broker and a local cluster."""

import contextlib
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from lib.acceptance import Cluster, require

JAVA: str = (
    subprocess.check_output(["bin/stretchlog", "--print-java-home"], text=True).strip()
    + "/bin/java"
)
KAFKA_JAVA: list[str] = [
    JAVA,
    "-Xmx512m",
    "-XX:TieredStopAtLevel=1",
    "-XX:+UseSerialGC",
    "-cp",
    ".build/clients/kafka/*",
]


def find_free_port(host: str) -> int:
    with socket.create_server((host, 0)) as server:
        return server.getsockname()[1]


@contextlib.contextmanager
def run_process(command: list[Any], log_path: Path) -> Iterator[None]:
    with open(log_path, "w") as log:
        process = subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT)
    try:
        yield
    finally:
        process.kill()
        process.wait()


class Migration:
    def __init__(self, cluster: Cluster, source: str) -> None:
        self.directory = cluster.directory
        self.source = source
        self.target: str = cluster.get_region("a")["bootstrap"]
        self.source_admin = AdminClient({"bootstrap.servers": source, "log_level": 0})

    def create_source_topic(self, topic: str) -> None:
        self.source_admin.create_topics([NewTopic(topic, 1, 1)])[topic].result(60)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            ["bin/stretchlog", "migration", *arguments, "--source", self.source],
            capture_output=True,
            text=True,
        )
        print(
            f"migration {arguments[0]} exited with {result.returncode}: {(result.stdout + result.stderr).strip()[:900]}",
            flush=True,
        )
        return result

    def wait_until_verified(self, timeout_s: int) -> bool:
        """Step 3.2. Returns whether `migration verify` exits with 0 within timeout_s."""
        deadline = time.time() + timeout_s
        while self.run_command("verify", "--target", self.target).returncode != 0:
            if time.time() > deadline:
                return False
            time.sleep(5)
        return True

    def run_mirror_maker(self) -> contextlib.AbstractContextManager[None]:
        settings = Path("docs/examples/mirror-maker.properties").read_text()
        path = self.directory / "mirror-maker.properties"
        path.write_text(
            settings.replace("kafka.example:9092", self.source).replace(
                "broker1.a.example:9092", self.target
            )
        )
        return run_process(
            [*KAFKA_JAVA, "org.apache.kafka.connect.mirror.MirrorMaker", path],
            self.directory / "mirror-maker.log",
        )


def produce_values(bootstrap: str, topic: str, values: list[str]) -> None:
    producer = Producer(
        {
            "bootstrap.servers": bootstrap,
            "enable.idempotence": True,
            "compression.type": "gzip",
            "message.max.bytes": 8 << 20,
            "log_level": 0,
        }
    )
    errors: list[object] = []
    for value in values:
        producer.produce(
            topic, value, partition=0, on_delivery=lambda error, _: error and errors.append(error)
        )
    require(producer.flush(60) == 0 and not errors, f"producing to {topic} failed: {errors}")


def commit_offset(bootstrap: str, group: str, topic: str, offset: int) -> None:
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": group, "log_level": 0})
    consumer.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)
    consumer.close()


def fetch_offset(bootstrap: str, group: str, topic: str) -> int:
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": group, "log_level": 0})
    offset = consumer.committed([TopicPartition(topic, 0)], 30)[0].offset
    consumer.close()
    return offset


@contextlib.contextmanager
def start_migration(cluster: Cluster) -> Iterator[Migration]:
    host = cluster.get_region("a")["bootstrap"].rsplit(":", 1)[0]
    port, controller_port = find_free_port(host), find_free_port(host)
    path = cluster.directory / "kafka.properties"
    path.write_text(f"""process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://{host}:{port},CONTROLLER://{host}:{controller_port}
controller.listener.names=CONTROLLER
controller.quorum.voters=1@{host}:{controller_port}
log.dirs={cluster.directory}/kafka
log.cleaner.dedupe.buffer.size=8388608
broker.session.timeout.ms=120000
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
group.initial.rebalance.delay.ms=0
""")
    subprocess.run(
        [
            *KAFKA_JAVA,
            "kafka.tools.StorageTool",
            "format",
            "-t",
            "ZGlmZmVyZW50aWFsLTAwMQ",
            "-c",
            path,
        ],
        check=True,
        capture_output=True,
    )
    with run_process([*KAFKA_JAVA, "kafka.Kafka", path], cluster.directory / "kafka.log"):
        migration = Migration(cluster, f"{host}:{port}")
        migration.source_admin.list_topics(timeout=120)
        yield migration
