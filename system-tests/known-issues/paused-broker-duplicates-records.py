"""A broker's pause of 3 s must not duplicate records of librdkafka without idempotence.

Apache Kafka passes, because its clients wait for the broker. With --control nothing is paused.
"""

from lib.paused_brokers import find_duplicates
from lib.scenario import run_scenario

run_scenario(find_duplicates)
