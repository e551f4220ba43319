"""A librdkafka producer must be able to abort a transaction that has started in its region's isolation.

It has committed before. With --control the isolation starts after the transaction's first record.
"""

import time

from lib.aborting_producers import PRODUCER_COUNT, find_fatal_errors
from lib.acceptance import Cluster
from lib.scenario import run_scenario


def find_violation(cluster: Cluster) -> str | None:
    def heal_later() -> None:
        time.sleep(15)
        cluster.run_command("local", "heal")

    return find_fatal_errors(
        cluster,
        lambda: cluster.run_command("local", "isolate", "a"),
        heal_later,
        range(1, PRODUCER_COUNT + 1),
    )


run_scenario(find_violation, "--brokers-per-region", 1)
