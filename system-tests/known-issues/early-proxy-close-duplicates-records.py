"""Like pause-behind-proxy-duplicates-records, for a library that the brokers do not recognize.

With --control nothing is paused.
"""

from lib.paused_brokers import find_duplicates
from lib.scenario import run_scenario

SETTINGS = {"client.software.name": "other", "client.software.version": "1.0"}

run_scenario(lambda cluster: find_duplicates(cluster, SETTINGS), "--load-balancer")
