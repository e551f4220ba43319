"""An idempotent KafkaJS producer that awaits each send must store a record without a key once.

Its brokers are killed in turn. With --control the records have a key.
"""

from functools import partial

from lib.faults import KILLED_NODE_IDS, kill_broker
from lib.retry_duplicates import find_repartitioned_duplicates
from lib.scenario import run_scenario

FAULTS = [partial(kill_broker, node_id=node_id) for node_id in KILLED_NODE_IDS]

run_scenario(lambda cluster: find_repartitioned_duplicates(cluster, *FAULTS))
