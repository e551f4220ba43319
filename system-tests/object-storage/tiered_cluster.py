"""A local cluster with a bucket in each region, its tiered topic, and live traffic beside it."""

import contextlib
import hashlib
import random
import re
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, require, start_cluster, wait_until

REGIONS = ("a", "b", "c")
TOPIC = "history"
FIRST_TIMESTAMP_MS = int(time.time() * 1000) - 3_600_000


class Bucket:
    """The S3 server of one region, through curl."""

    def __init__(self, cluster: Cluster, region: str) -> None:
        self.directory = cluster.directory / "cluster" / region / "object-storage"
        arguments = (self.directory / "arguments").read_text().split()
        options = dict(argument.split("=") for argument in arguments if "=" in argument)
        self.url = f"http://{options['-ip']}:{options['-s3.port']}/stretchlog"
        self.credentials_file = self.directory / "credentials"
        self.secret = self.credentials_file.read_text().split()[-1]

    def get_pid(self) -> int:
        return int((self.directory / "pid").read_text())

    def build_command(self, *arguments: str) -> list[str]:
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"local:{self.secret}"]
        payload = ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        return ["curl", "-sSf", "--noproxy", "*", *signing, *payload, *arguments]

    def send_request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        content_type = "Content-Type: application/octet-stream"
        upload = ["--data-binary", "@-", "--header", content_type] if body else []
        command = self.build_command("-X", method, *upload, self.url + path)
        return subprocess.run(command, input=body, stdout=subprocess.PIPE, check=True).stdout

    def list_keys(self) -> list[str]:
        listing = self.send_request("GET", "?list-type=2").decode()
        require("<IsTruncated>false" in listing, "the bucket has more than one page of keys")
        return re.findall(r"<Key>([^<]*[^</])</Key>", listing)

    def list_data_keys(self) -> list[str]:
        return [key for key in self.list_keys() if key.endswith(".v1")]


class TieredCluster:
    def __init__(self, cluster: Cluster, partition_count: int) -> None:
        self.cluster = cluster
        self.partition_count = partition_count
        self.regions = {region: cluster.get_region(region) for region in REGIONS}
        self.buckets = {region: Bucket(cluster, region) for region in REGIONS}
        self.digests = [hashlib.sha256() for _ in range(self.partition_count)]
        self.record_count = 0
        settings = ("remote.storage.enable=true", "local.retention.ms=0", "segment.ms=5000")
        options = [word for setting in settings for word in ("--set", setting)]
        cluster.run_command("topic", "create", TOPIC, "--partitions", partition_count, *options)
        cluster.run_command("topic", "create", "live", "--partitions", 1)

    def create_config(self, region: str) -> dict[str, object]:
        return {"bootstrap.servers": self.regions[region]["bootstrap"], "log_level": 0}

    def produce_history(self, record_count: int, random_byte_count: int = 250) -> None:
        """Record N has 1,000 bytes, goes to the next partition, and is N ms after the first."""
        errors = []
        producer = Producer({**self.create_config("a"), "enable.idempotence": True})
        for index in range(self.record_count, self.record_count + record_count):
            value = (random.randbytes(random_byte_count) + b"%0750d" % index)[:1_000]
            self.digests[index % self.partition_count].update(value)
            producer.produce(
                TOPIC,
                value,
                partition=index % self.partition_count,
                timestamp=FIRST_TIMESTAMP_MS + index,
                on_delivery=lambda error, _: error and errors.append(error),
            )
            while len(producer) > 10_000:
                producer.poll(0.01)
        require(producer.flush(120) == 0 and not errors, f"sends have failed: {errors[:1]}")
        self.record_count += record_count

    def check_history(self, region: str) -> None:
        """Requires every record, and the right answers to lookups by time."""
        consumer = Consumer({**self.create_config(region), "group.id": "unused"})
        consumer.assign([TopicPartition(TOPIC, index, 0) for index in range(self.partition_count)])
        digests = [hashlib.sha256() for _ in range(self.partition_count)]
        consumed_count = 0
        deadline = time.time() + 180
        while consumed_count < self.record_count:
            require(time.time() < deadline, f"region {region} serves {consumed_count} records")
            for message in consumer.consume(1_000, 0.2):
                require(not message.error(), f"region {region} fails a fetch: {message.error()}")
                digests[message.partition()].update(message.value())
                consumed_count += 1
        require(
            [digest.digest() for digest in digests] == [digest.digest() for digest in self.digests],
            f"region {region} serves other records",
        )
        for index in random.sample(range(self.record_count), 10):
            query = TopicPartition(TOPIC, index % self.partition_count, FIRST_TIMESTAMP_MS + index)
            offset = consumer.offsets_for_times([query], 60)[0].offset
            require(offset == index // self.partition_count, f"record {index} is found at {offset}")
        consumer.close()

    def read_metric(self, region: str, name: str) -> float:
        url = self.regions[region]["brokers"][0]["monitoringUrl"] + "/metrics"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            text = response.read().decode()
        return sum(map(float, re.findall(rf"(?m)^stretchlog_{name}(?:\{{.*\}})? (\S+)", text)))

    def get_segment_bytes(self, region: str) -> int:
        directory = Path(self.regions[region]["brokers"][0]["dataDir"], "segments")
        byte_count = 0
        for path in directory.iterdir():
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return byte_count

    def wait_for_eviction(self, region: str) -> None:
        """Waits until the objects reach the end of each partition, and no segment is left."""

        def is_evicted() -> bool:
            keys = self.buckets[region].list_data_keys()
            end_count = sum(f"_{self.record_count // self.partition_count}_" in key for key in keys)
            return (
                end_count >= self.partition_count
                and self.read_metric(region, "backfill_replicas") == 0
                and self.get_segment_bytes(region) < 1 << 20
            )

        wait_until(is_evicted, 300, f"region {region} has evicted the history")

    def wait_for_state(self, region: str, state: str) -> None:
        wait_until(
            lambda: re.search(
                rf"(?m)^{region} +{state}", self.cluster.run_command("status").stdout
            ),
            60,
            f"the status shows the bucket of region {region} as {state}",
        )

    def wipe_broker(self, region: str) -> float:
        """Returns the seconds from the command until the broker is in sync on an empty disk."""
        start_time = time.time()
        self.cluster.run_command("local", "wipe-disk", self.regions[region]["brokers"][0]["id"])
        wait_until(
            lambda: self.cluster.get_status()["underReplicatedCount"], 60, "the loss is noticed"
        )
        self.cluster.wait_until_in_sync(300)
        return time.time() - start_time


class LiveTraffic(threading.Thread):
    """Sends 100 small records a second to a topic that is not tiered, and times each."""

    def __init__(self, config: dict[str, object]) -> None:
        super().__init__(daemon=True)
        self.producer = Producer({**config, "enable.idempotence": True})
        self.latencies_ms: list[float] = []
        self.is_running = True
        self.start()

    def run(self) -> None:
        while self.is_running:
            self.producer.produce("live", b"x", on_delivery=self.record_delivery)
            next_time = time.time() + 0.01
            while (remaining_s := next_time - time.time()) > 0:
                self.producer.poll(remaining_s)

    def record_delivery(self, error: object, message: object) -> None:
        self.latencies_ms.append(float("inf") if error else message.latency() * 1000)

    def take_summary(self) -> str:
        """Describes the sends since the last call, and requires that none has failed."""
        latencies, self.latencies_ms = sorted(self.latencies_ms), []
        require(latencies and latencies[-1] < float("inf"), "live sends have failed or stopped")
        return (
            f"live p99 {latencies[len(latencies) * 99 // 100]:.0f} ms, max {latencies[-1]:.0f} ms"
        )


@contextlib.contextmanager
def start_tiered_cluster(*options: object, partition_count: int = 4) -> Iterator[TieredCluster]:
    with start_cluster(
        "--brokers-per-region=1",
        "--object-storage",
        *options,
    ) as cluster:
        yield TieredCluster(cluster, partition_count)
