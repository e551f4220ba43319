"""A KafkaJS member that has rejoined after its eviction must be able to commit transactions.

The job has had no input since its start. Region c is cut off until its consumer has exhausted its
retries and restarts itself (about 26 s), or for 8 s with --control. With --busy the cut lasts 8 s,
during which the instance processes its first record. Only failures after the rejoin count.
"""

import sys
import time

from lib.acceptance import Cluster, wait_until
from lib.kafkajs_copy_job import CopyJob
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 2
CUT_S = 8 if IS_CONTROL or "--busy" in sys.argv else 35


def find_violation(cluster: Cluster) -> str | None:
    job = CopyJob(cluster, PARTITION_COUNT)
    try:
        for name in "ac":
            job.start_instance(name)
        wait_until(job.is_balanced, 90, "each instance has a partition")
        time.sleep(3)
        busy_path = cluster.directory / "c.busy"
        if "--busy" in sys.argv:
            busy_path.touch()
            job.produce_records(job.get_partitions("c")[:1])
            wait_until(lambda: job.list_events("c", "polled"), 30, "instance c has polled")
        cluster.run_command("local", "isolate", "c")
        deadline = time.time() + CUT_S
        while time.time() < deadline and not job.list_events("c", "crashed"):
            time.sleep(0.2)
        cluster.run_command("local", "heal")
        if "--busy" in sys.argv:
            time.sleep(8)
            busy_path.unlink()
        wait_until(job.is_balanced, 60, "instance c has rejoined")
        stale_count = len(job.list_events("c", "failed"))
        start_time = time.time()
        job.produce_records(range(PARTITION_COUNT))
        wait_until(job.has_copied_input, 150, "all input is copied")
        duration_s = time.time() - start_time
    finally:
        job.kill_instances()
    errors = job.list_events("c", "failed")[stale_count:]
    print(
        f"instance c crashed with {job.list_events('c', 'crashed')}; copying took {duration_s:.0f} s"
    )
    return f"{len(errors)} transactions of instance c failed with {set(errors)}" if errors else None


run_scenario(find_violation, "--brokers-per-region", 1)
