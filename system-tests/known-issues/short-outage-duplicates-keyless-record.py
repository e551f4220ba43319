"""An idempotent KafkaJS producer that awaits each send must store a record without a key once.

Its region is isolated for 4 s at a time. With --control the records have a key.
"""

from lib.faults import isolate_briefly
from lib.retry_duplicates import find_repartitioned_duplicates
from lib.scenario import run_scenario

run_scenario(
    lambda cluster: find_repartitioned_duplicates(cluster, isolate_briefly),
    "--brokers-per-region",
    1,
)
