"""Consumers in region a that commit rising offsets without awaiting them, and a monitor in b."""

import contextlib
import struct
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from confluent_kafka import Consumer, TopicPartition

from lib.acceptance import Cluster, require, wait_until
from lib.faults import Fault
from lib.kafka_wire import Connection

# Commits for the groups through a bootstrap address until the event is set.
Committer = Callable[[str, list[str], Event], None]
GROUPS = [f"group-{index}" for index in range(12)]
# Exceeds every committed offset. After OFFSET_OUT_OF_RANGE, KafkaJS itself would commit -1.
RECORD_COUNT = 10_000
KAFKAJS_SOURCE = """
const [servers, ...groups] = process.argv.slice(1);
groups.forEach(async groupId => {
  const {Kafka} = require("kafkajs");
  const consumer = new Kafka({brokers: servers.split(","), logLevel: 0}).consumer({groupId});
  await consumer.subscribe({topic: "orders"});
  await consumer.run({autoCommit: false, eachMessage: async () => {}});
  let offset = 0;
  setInterval(async () => {
    try {
      await consumer.commitOffsets([{topic: "orders", partition: 0, offset: String(++offset)}]);
    } catch {}
  }, 200);
});
"""


def commit_with_kafkajs(bootstrap: str, groups: list[str], stop_event: Event) -> None:
    command = ["tools/bin/node", "--no-warnings", "-e", KAFKAJS_SOURCE, bootstrap, *groups]
    with subprocess.Popen(command, cwd=".build/clients") as consumers:
        stop_event.wait()
        consumers.kill()


def commit_with_librdkafka(bootstrap: str, groups: list[str], stop_event: Event) -> None:
    """Uses assign(), and resends a failed commit after 7 s."""
    config = {
        "bootstrap.servers": bootstrap,
        "enable.auto.commit": False,
        "retry.backoff.ms": 7_000,
        "log_level": 0,
    }

    def commit_offsets(group: str) -> None:
        consumer = Consumer({**config, "group.id": group})
        # At the log end offset, each poll waits for its timeout, which limits the commit rate.
        consumer.assign([TopicPartition("orders", 0, RECORD_COUNT)])
        offset = 0
        while not stop_event.is_set():
            offset += 1
            consumer.commit(offsets=[TopicPartition("orders", 0, offset)], asynchronous=True)
            consumer.poll(0.02)

    with ThreadPoolExecutor(len(groups)) as executor:
        list(executor.map(commit_offsets, groups))


class OffsetMonitor:
    def __init__(self, bootstrap: str, group: str) -> None:
        self.bootstrap = bootstrap
        self.group = group
        self.offset = -1
        self.decreases: list[str] = []

    def poll_offsets(self, stop_event: Event) -> None:
        while not stop_event.wait(0.1):
            for address in self.bootstrap.split(","):
                with contextlib.suppress(OSError, struct.error):
                    if coordinator := Connection(address).find_coordinator(self.group):
                        self._poll_coordinator(Connection(coordinator), stop_event)

    def _poll_coordinator(self, connection: Connection, stop_event: Event) -> None:
        while not stop_event.wait(0.005):
            error_code, offset, _ = connection.fetch_offset(self.group, "orders")
            if error_code != 0:
                return
            if offset < self.offset:
                self.decreases.append(f"{self.group}: {self.offset} -> {offset}")
            self.offset = offset


def wait_for_commits(monitors: list[OffsetMonitor]) -> None:
    start_offsets = {monitor: monitor.offset for monitor in monitors}
    wait_until(
        lambda: all(monitor.offset > offset for monitor, offset in start_offsets.items()),
        60,
        "every group has committed a higher offset",
    )


def find_decreases(cluster: Cluster, commit_offsets: Committer, inject_fault: Fault) -> str | None:
    cluster.run_command("topic", "create", "orders", "--partitions", 1)
    require(cluster.produce_lines("a", "orders", range(RECORD_COUNT)), "cannot produce to orders")
    local_bootstrap, remote_bootstrap = (cluster.get_region(name)["bootstrap"] for name in "ab")
    monitors = [OffsetMonitor(remote_bootstrap, group) for group in GROUPS]
    stop_event = Event()
    with ThreadPoolExecutor(len(monitors) + 1) as executor:
        futures = [executor.submit(monitor.poll_offsets, stop_event) for monitor in monitors]
        futures.append(executor.submit(commit_offsets, local_bootstrap, GROUPS, stop_event))
        try:
            wait_for_commits(monitors)
            inject_fault(cluster)
            if not any(monitor.decreases for monitor in monitors):
                # A consumer or monitor that has stopped would report no decrease either.
                wait_for_commits(monitors)
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    decreases = [decrease for monitor in monitors for decrease in monitor.decreases]
    if not decreases:
        return None
    group_count = sum(bool(monitor.decreases) for monitor in monitors)
    reset_count = sum(decrease.endswith(" -1") for decrease in decreases)
    return (
        f"the offsets of {group_count} groups decreased {len(decreases)} times, "
        f"{reset_count} times to -1: {decreases[:6]}"
    )
