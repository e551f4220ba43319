"""A group whose librdkafka 2.0.2 members call consume() must lose no record when members join.

--control adds no member.
"""

import time

from lib.acceptance import Cluster
from lib.batch_consumers import BatchConsumers
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    consumers = BatchConsumers(cluster)

    def add_members() -> None:
        for region in "" if IS_CONTROL else "ab":
            consumers.start_member(region)
            time.sleep(5)

    return consumers.find_loss(add_members)


run_scenario(find_violation, "--brokers-per-region", 1)
