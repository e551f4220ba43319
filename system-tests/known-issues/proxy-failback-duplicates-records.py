"""Behind HAProxy, a broker's return must not duplicate the records that are sent to its address.

With --control nothing is paused.
"""

from lib.proxy_failback import find_duplicates
from lib.scenario import run_scenario

run_scenario(
    lambda cluster: find_duplicates(cluster, cluster.get_region("a")["bootstrap"]),
    "--load-balancer",
)
