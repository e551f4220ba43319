"""A group must receive every record, also if its librdkafka 2.0.2 members call consume().

One member per region reads 12 partitions, and region c is cut off for 10 s, which must cause no
rebalance. --control omits the cut.
"""

import time

from lib.acceptance import Cluster
from lib.batch_consumers import BatchConsumers
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    def isolate_region() -> None:
        if not IS_CONTROL:
            cluster.run_command("local", "isolate", "c")
        time.sleep(10)
        cluster.run_command("local", "heal")

    consumers = BatchConsumers(cluster)
    if loss := consumers.find_loss(isolate_region):
        return loss
    return "the group was rebalanced" if consumers.assigned_regions else None


run_scenario(find_violation, "--brokers-per-region", 1)
