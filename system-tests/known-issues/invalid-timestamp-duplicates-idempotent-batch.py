"""An idempotent librdkafka producer's valid records must be stored once beside invalid ones.

Its brokers are killed in turn. With --control no record is invalid.
"""

from lib.faults import kill_brokers
from lib.retry_duplicates import find_renumbered_duplicates
from lib.scenario import run_scenario

run_scenario(lambda cluster: find_renumbered_duplicates(cluster, kill_brokers))
