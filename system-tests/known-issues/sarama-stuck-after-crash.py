"""An idempotent sarama 1.22 producer must write again after a crash of each broker that it uses.

--control kills nothing.
"""

from lib.acceptance import Cluster
from lib.faults import kill_broker
from lib.sarama_producer import find_failed_sends
from lib.scenario import run_scenario


def kill_region_brokers(cluster: Cluster) -> None:
    for broker in cluster.get_region("a")["brokers"]:
        kill_broker(cluster, broker["id"])


run_scenario(
    lambda cluster: find_failed_sends(cluster, kill_region_brokers), "--brokers-per-region", 1
)
