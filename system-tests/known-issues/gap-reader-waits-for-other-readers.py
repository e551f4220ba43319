"""A consumer in a returning region's gap must advance every 15 s, also beside other consumers.

The broker has 500 partitions and 10 Mbit/s per link: one of 30 brokers on links of 300 Mbit/s.
--control leaves out the consumers of the other partitions.
"""

import itertools
import threading
import time

from lib.acceptance import Cluster, wait_until
from lib.gap_readers import TOPIC, consume_records, produce_records
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 500
MEASURED_CONSUMER_COUNT = 5
OTHER_CONSUMER_COUNT = 10
MISSED_RECORDS_PER_PARTITION = 1000
LINK_MBIT = 10
MAX_WAIT_S = 15
MEASUREMENT_S = 55


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    produce_records(cluster, PARTITION_COUNT, 1)
    assignments = [range(index, index + 1) for index in range(MEASURED_CONSUMER_COUNT)]
    if not IS_CONTROL:
        assignments += [
            range(MEASURED_CONSUMER_COUNT + index, PARTITION_COUNT, OTHER_CONSUMER_COUNT)
            for index in range(OTHER_CONSUMER_COUNT)
        ]
    times_by_consumer: list[list[float]] = [[] for _ in assignments]
    stop_event = threading.Event()
    bootstrap = cluster.get_region("c")["bootstrap"]
    try:
        for partitions, times in zip(assignments, times_by_consumer, strict=True):
            arguments = (bootstrap, partitions, times, stop_event)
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
        time.sleep(MEASUREMENT_S)
    finally:
        stop_event.set()
    waits_s = []
    for times in times_by_consumer[:MEASURED_CONSUMER_COUNT]:
        is_behind = len(times) < MISSED_RECORDS_PER_PARTITION + 2
        event_times = [heal_time, *times[1:], *([time.monotonic()] if is_behind else [])]
        waits_s.append(round(max(end - start for start, end in itertools.pairwise(event_times)), 1))
    result = f"longest waits of the one-partition consumers after the heal: {waits_s} s"
    print(result, "; records delivered to all consumers:", sum(map(len, times_by_consumer)))
    return result if max(waits_s) > MAX_WAIT_S else None


run_scenario(
    find_violation,
    "--brokers-per-region",
    1,
    "--jvm-option=-Xmx768m",
    "--jvm-option=-XX:TieredStopAtLevel=4",
)
