"""An evicted KafkaJS member must not commit its first transaction, also if it sends heartbeats.

Region c is cut off for 6 s while its member processes a record and sends heartbeats from a timer.
Another instance then starts in region c. With --peer that instance has run from the beginning, and
is evicted too. With --control there is none.
"""

import collections
import sys
import time

from lib.acceptance import Cluster, require, wait_until
from lib.kafkajs_copy_job import CopyJob
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 3
HAS_PEER = "--peer" in sys.argv


def find_violation(cluster: Cluster) -> str | None:
    job = CopyJob(cluster, PARTITION_COUNT, sends_heartbeats=True)
    busy_path = cluster.directory / "c.busy"
    try:
        for name in ["a", "c", "c2"] if HAS_PEER else ["a", "c"]:
            job.start_instance(name)
        wait_until(job.is_balanced, 90, "each instance has a partition")
        time.sleep(3)
        busy_path.touch()
        job.produce_records(job.get_partitions("c")[:1])
        wait_until(lambda: job.list_events("c", "polled"), 30, "instance c has polled")
        cluster.run_command("local", "isolate", "c")
        time.sleep(6)
        cluster.run_command("local", "heal")
        time.sleep(6)
        if not HAS_PEER and not IS_CONTROL:
            job.start_instance("c2")
        time.sleep(6)
        job.produce_records(range(PARTITION_COUNT))
        time.sleep(8)
        busy_path.unlink()
        wait_until(job.has_copied_input, 150, "all input is copied")
        time.sleep(10)
    finally:
        job.kill_instances()
    counts = collections.Counter(cluster.consume_lines("a", "output"))
    require(set(counts) == set(job.values), f"the output has {set(counts)}, not {job.values}")
    duplicates = sorted(value for value, count in counts.items() if count > 1)
    return f"read_committed consumers get {duplicates} twice" if duplicates else None


run_scenario(find_violation, "--brokers-per-region", 1)
