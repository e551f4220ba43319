"""An idempotent librdkafka producer's valid records must be stored once beside invalid ones.

Its region is isolated for 4 s at a time. With --control no record is invalid.
"""

from lib.faults import isolate_briefly
from lib.retry_duplicates import find_renumbered_duplicates
from lib.scenario import run_scenario

run_scenario(
    lambda cluster: find_renumbered_duplicates(cluster, isolate_briefly), "--brokers-per-region", 1
)
