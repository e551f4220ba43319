"""A transactional producer of kafka-python 2.3 must commit while its former coordinator is down.

One broker stops between two transactions of each producer. With --control none stops.
"""

import subprocess
import time

from lib.acceptance import Cluster, require
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL, run_scenario

PRODUCER_COUNT = 8
DRIVER = [".build/clients/python/bin/python", "system-tests/clients/kafka_python_client.py"]
# Exceeds the time for which Apache Kafka keeps a dead broker as a coordinator.
FAILOVER_S = 15
MAX_WAIT_S = 45


def commit_first_transaction(producer: subprocess.Popen[str]) -> None:
    print("first", file=producer.stdin, flush=True)
    require("first\n" in (producer.stdout or []), "the first transaction has failed")


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    bootstrap = cluster.get_region("a")["bootstrap"]
    command = [*DRIVER, "transact", bootstrap, "events"]
    producers = [
        subprocess.Popen(
            [*command, f"job-{index}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        for index in range(PRODUCER_COUNT)
    ]
    try:
        for producer in producers:
            commit_first_transaction(producer)
        if not IS_CONTROL:
            node_id = Connection(bootstrap).find_transaction_coordinator("job-0")
            cluster.run_command("local", "kill-node", node_id, "--hold")
        time.sleep(FAILOVER_S)
        for producer in producers:
            print("second", file=producer.stdin, flush=True)
            producer.stdin.close()
        time.sleep(MAX_WAIT_S)
        count = sum(producer.poll() is None for producer in producers)
    finally:
        for producer in producers:
            producer.kill()
    return f"{count} of {PRODUCER_COUNT} producers hang" if count else None


run_scenario(find_violation)
