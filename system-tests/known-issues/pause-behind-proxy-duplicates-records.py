"""Behind HAProxy, a pause of 3 s must not duplicate records of librdkafka without idempotence.

With --control nothing is paused.
"""

from lib.paused_brokers import find_duplicates
from lib.scenario import run_scenario

run_scenario(find_duplicates, "--load-balancer")
