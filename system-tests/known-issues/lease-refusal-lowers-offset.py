"""A commit that is refused for lack of a lease must not lower the offset when it is resent.

Consumers of @platformatic/kafka commit rising offsets without awaiting them. They are idle for the
first 6 s of an isolation of 10 s. With --control clients do not authenticate, so commits need no
lease.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from lib.acceptance import Cluster, wait_until
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario
from lib.security import PASSWORD, change_acl, enable_scram, login

GROUPS = [f"group-{index}" for index in range(12)]
CONSUMER_SOURCE = """
const {Consumer} = require("@platformatic/kafka");
const [server, password, ...groups] = process.argv.slice(1);
const security = password ? {sasl: {mechanism: "SCRAM-SHA-512", username: "root", password}} : {};
let isIdle = false;
process.on("SIGUSR2", () => isIdle = !isIdle);
groups.forEach(async (groupId, index) => {
  const consumer = new Consumer({clientId: groupId, groupId, bootstrapBrokers: [server], ...security});
  consumer.topics.track("orders");
  await consumer.joinGroup({});
  let offset = 0n;
  setInterval(() => {
    if (!isIdle) {
      const offsets = [{topic: "orders", partition: 0, offset: ++offset, leaderEpoch: 0}];
      consumer.commit({offsets}).catch(() => {});
    }
  }, 400 + 100 * index);
});
"""


def record_offsets(bootstrap: str, group: str, offsets: list[int], stop_event: Event) -> None:
    connection = Connection(bootstrap)
    if not IS_CONTROL:
        login(connection)
    while not stop_event.wait(0.01):
        error_code, offset, _ = connection.fetch_offset(group, "orders")
        if error_code == 0 and offset != offsets[-1]:
            offsets.append(offset)


def wait_for_commits(histories: dict[str, list[int]]) -> None:
    start_offsets = {group: max(offsets) for group, offsets in histories.items()}
    wait_until(
        lambda: all(histories[group][-1] > offset for group, offset in start_offsets.items()),
        60,
        "every group has committed a higher offset",
    )


def find_violation(cluster: Cluster) -> str | None:
    if not IS_CONTROL:
        enable_scram(cluster)
        resources = ("--topic", "orders", "--group", "*")
        change_acl(
            cluster, "--add", "--allow-principal", "User:alice", "--operation", "Read", *resources
        )
    cluster.run_command("topic", "create", "orders", "--partitions", 1)
    local_bootstrap, remote_bootstrap = (cluster.get_region(name)["bootstrap"] for name in "ab")
    arguments = [local_bootstrap, "" if IS_CONTROL else PASSWORD, *GROUPS]
    command = ["tools/bin/node", "--no-warnings", "-e", CONSUMER_SOURCE, *arguments]
    histories = {group: [-1] for group in GROUPS}
    stop_event = Event()
    with (
        ThreadPoolExecutor(len(GROUPS)) as executor,
        subprocess.Popen(command, cwd=".build/clients") as consumers,
    ):
        futures = [
            executor.submit(record_offsets, remote_bootstrap, group, offsets, stop_event)
            for group, offsets in histories.items()
        ]
        try:
            wait_for_commits(histories)
            consumers.send_signal(signal.SIGUSR2)
            cluster.run_command("local", "isolate", "a")
            time.sleep(6)  # The read lease lasts 5 s.
            consumers.send_signal(signal.SIGUSR2)
            time.sleep(4)
            cluster.run_command("local", "heal")
            time.sleep(10)
            wait_for_commits(histories)
        finally:
            stop_event.set()
            consumers.kill()
    for future in futures:
        future.result()
    decreases = [
        f"{group}: {before} -> {after}"
        for group, offsets in histories.items()
        for before, after in zip(offsets, offsets[1:])
        if after < before
    ]
    return f"offsets decreased {len(decreases)} times: {decreases[:6]}" if decreases else None


run_scenario(find_violation, "--brokers-per-region", 1)
