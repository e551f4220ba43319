"""Producers of @platformatic/kafka must alternately abort and commit through planned restarts,
and a pause of 3 s of each broker of their region.

With --control nothing restarts or pauses.
"""

import os
import signal
import subprocess
import time

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario

PRODUCER_COUNT = 12
PAUSE_S = 3
DRIVER = [".build/clients/tools/bin/node", "system-tests/clients/platformatic_client.js"]


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 6)
    command = [*DRIVER, "transact", cluster.get_region("a")["bootstrap"], "events"]
    producers = [
        subprocess.Popen(
            [*command, f"job-{index}"],
            env={**os.environ, "NODE_PATH": ".build/clients/node_modules"},
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            text=True,
        )
        for index in range(PRODUCER_COUNT)
    ]
    try:
        for producer in producers:
            print(*range(2_000), sep="\n", file=producer.stdin, flush=True)
        time.sleep(10)
        for node_id in [] if IS_CONTROL else [1, 2]:
            cluster.run_command("broker", "restart", node_id)
        for broker in [] if IS_CONTROL else cluster.get_region("a")["brokers"]:
            os.kill(broker["pid"], signal.SIGSTOP)
            time.sleep(PAUSE_S)
            os.kill(broker["pid"], signal.SIGCONT)
            time.sleep(10)
        time.sleep(10)
        count = sum(producer.poll() is not None for producer in producers)
    finally:
        for producer in producers:
            producer.kill()
    return f"{count} of {PRODUCER_COUNT} producers have failed" if count else None


run_scenario(find_violation, "--brokers-per-region", 3)
