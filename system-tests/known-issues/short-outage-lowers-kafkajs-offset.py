"""Ascending commits that KafkaJS does not await must not lower an offset.

Its region is isolated for 4 s at a time. --control omits that.
"""

from lib.commit_resends import commit_with_kafkajs, find_decreases
from lib.faults import isolate_briefly, wait_without_fault
from lib.scenario import IS_CONTROL, run_scenario

FAULT = wait_without_fault if IS_CONTROL else isolate_briefly

run_scenario(
    lambda cluster: find_decreases(cluster, commit_with_kafkajs, FAULT), "--brokers-per-region", 1
)
