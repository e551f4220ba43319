"""An idempotent sarama 1.22 producer must write again after its region's isolation of 30 s.

--control isolates nothing.
"""

import time

from lib.acceptance import Cluster
from lib.sarama_producer import find_failed_sends
from lib.scenario import run_scenario


def isolate_region(cluster: Cluster) -> None:
    cluster.run_command("local", "isolate", "a")
    time.sleep(30)
    cluster.run_command("local", "heal")


run_scenario(lambda cluster: find_failed_sends(cluster, isolate_region), "--brokers-per-region", 1)
