"""A consumer in a gap must advance every 15 s while one source region is slow and one is healthy.

During region c's backfill, the round trips of region a's links rise to 200 ms.
--control cuts region a off instead.
"""

import itertools
import threading
import time

from lib.acceptance import Cluster, wait_until
from lib.gap_readers import TOPIC, consume_records, produce_records
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 8
MISSED_RECORDS_PER_PARTITION = 20_000
SLOW_ROUND_TRIPS_MS = "200,200,40"
LINK_MBIT = 50
MAX_WAIT_S = 15
MEASUREMENT_S = 40


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    produce_records(cluster, PARTITION_COUNT, 1)
    times_by_consumer: list[list[float]] = [[] for _ in range(PARTITION_COUNT)]
    stop_event = threading.Event()
    bootstrap = cluster.get_region("c")["bootstrap"]
    try:
        for partition, times in enumerate(times_by_consumer):
            arguments = (bootstrap, [partition], times, stop_event)
            threading.Thread(target=consume_records, args=arguments, daemon=True).start()
        wait_until(lambda: all(times_by_consumer), 30, "the first record of each consumer")
        cluster.run_command("local", "isolate", "c")
        time.sleep(3)
        produce_records(cluster, PARTITION_COUNT, MISSED_RECORDS_PER_PARTITION)
        # Later writes expire the leaders' retained entries, so that the backlog is a gap.
        time.sleep(3)
        produce_records(cluster, PARTITION_COUNT, 1)
        cluster.run_command("local", "wan", "--link-mbit", LINK_MBIT)
        cluster.run_command("local", "heal")
        heal_time = time.monotonic()
        time.sleep(4)
        if IS_CONTROL:
            cluster.run_command("local", "isolate", "a")
        else:
            cluster.run_command("local", "wan", "--rtt-ms", SLOW_ROUND_TRIPS_MS)
        time.sleep(MEASUREMENT_S)
        print(cluster.run_command("status", check=False).stdout)
    finally:
        stop_event.set()
    waits_s = []
    for times in times_by_consumer:
        is_behind = len(times) < MISSED_RECORDS_PER_PARTITION + 2
        event_times = [heal_time, *times[1:], *([time.monotonic()] if is_behind else [])]
        waits_s.append(round(max(end - start for start, end in itertools.pairwise(event_times)), 1))
    result = f"longest waits of the consumers after the heal: {waits_s} s"
    print(result, "; records delivered to all consumers:", sum(map(len, times_by_consumer)))
    return result if max(waits_s) > MAX_WAIT_S else None


run_scenario(
    find_violation,
    "--brokers-per-region",
    1,
    "--jvm-option=-Xmx768m",
    "--jvm-option=-XX:TieredStopAtLevel=4",
)
