"""An idempotent KafkaJS producer that awaits each send must store a record without a key once.

Its brokers are killed in turn. With --control the records have a key.
"""

from lib.faults import kill_brokers
from lib.retry_duplicates import find_repartitioned_duplicates
from lib.scenario import run_scenario

run_scenario(lambda cluster: find_repartitioned_duplicates(cluster, kill_brokers))
