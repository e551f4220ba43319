"""Ascending commits that KafkaJS does not await must not lower an offset.

Its brokers are killed in turn. --control omits that.
"""

from lib.commit_resends import commit_with_kafkajs, find_decreases
from lib.faults import kill_brokers, wait_without_fault
from lib.scenario import IS_CONTROL, run_scenario

FAULT = wait_without_fault if IS_CONTROL else kill_brokers

run_scenario(lambda cluster: find_decreases(cluster, commit_with_kafkajs, FAULT))
