"""A planned restart behind HAProxy without pinned ports, under Java producers without idempotence.

The producers have fetched their metadata before, and send their first records while the gateway is
down. With --control they begin before the restart.
"""

import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.scenario import IS_CONTROL

TOPIC = "events"
PRODUCER_COUNT = 12
CLIENT_SOURCE = Path(__file__).parents[1] / "proxy-failback-reorders-java.d" / "SendAfterIdle.java"


def find_reordering(cluster: Cluster, jvm_options: list[str], has_marks: bool) -> str | None:
    """Without has_marks no broker has a proxy_listener, so HAProxy closes at the failback."""
    cluster.run_command("local", "down")
    config = cluster.directory / "cluster" / "cluster.yaml"
    keys = "pinned_client_port" if has_marks else "pinned_client_port|proxy_listener"
    config.write_text(re.sub(rf"(?m)^( +)({keys}):.*\n(\1[ -].*\n)*", "", config.read_text()))
    cluster.run_command("local", "up")
    is_closed_by_proxy = "on-marked-up" in config.with_name("haproxy.cfg").read_text()
    require(is_closed_by_proxy != has_marks, f"haproxy.cfg does not match has_marks={has_marks}")
    cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    cluster.wait_until_in_sync(60)
    region = cluster.get_region("a")
    metadata = Producer({"bootstrap.servers": region["bootstrap"]}).list_topics(TOPIC, 30)
    gateway_id = metadata.topics[TOPIC].partitions[0].leader
    pid = next(broker["pid"] for broker in region["brokers"] if broker["id"] == gateway_id)
    arguments = [region["bootstrap"], TOPIC, str(PRODUCER_COUNT)]
    with (
        subprocess.Popen(
            [find_java(), *jvm_options, CLIENT_SOURCE, *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            bufsize=0,
        ) as producers,
        ThreadPoolExecutor() as executor,
    ):
        assert producers.stdin and producers.stdout
        require(producers.stdout.readline() == b"connected\n", "the producers exited")
        if IS_CONTROL:
            producers.stdin.write(b"\n")
        restart = executor.submit(cluster.run_command, "broker", "restart", gateway_id)
        wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 120, "the gateway exits")
        producers.stdin.write(b"\n")
        restart.result()
        time.sleep(10)
        record_count = int(producers.communicate(timeout=120)[0])
    indexes_by_producer: dict[str, list[int]] = {}
    for value in cluster.consume_lines("b", TOPIC):
        producer, index = value.split(":")
        indexes_by_producer.setdefault(producer, []).append(int(index))
    require(len(indexes_by_producer) == PRODUCER_COUNT, "some producers stored no record")
    wrong_count = 0
    for producer, indexes in indexes_by_producer.items():
        if indexes != list(range(record_count)):
            wrong_count += 1
            start = next((i for i, index in enumerate(indexes) if i != index), len(indexes))
            print(f"producer {producer}: {len(indexes)} of {record_count},", indexes[start:][:10])
    return f"{wrong_count} of {PRODUCER_COUNT} producers were reordered" if wrong_count else None
