"""A default librdkafka producer must keep its order through planned restarts. --control restarts nothing.

The remaining race needs a stall of the client or the substitute, so most runs pass.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 12


def restart_brokers(cluster: Cluster) -> None:
    for broker_id in 1, 2:
        time.sleep(5)
        if not IS_CONTROL:
            cluster.run_command("broker", "restart", broker_id, "--timeout", "180s")
    time.sleep(5)


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", PARTITION_COUNT)
    producer = Producer({"bootstrap.servers": cluster.get_region("a")["bootstrap"], "log_level": 0})
    sent_count = 0
    with ThreadPoolExecutor() as executor:
        restarts = executor.submit(restart_brokers, cluster)
        while not restarts.done():
            producer.produce("events", str(sent_count), partition=sent_count % PARTITION_COUNT)
            sent_count += 1
            producer.poll(0)
            time.sleep(0.001)
        restarts.result()
    require(producer.flush(60) == 0, "the producer has unacknowledged messages after 60 s")
    highest_values: dict[int, int] = {}
    reordered_count = 0
    for value in dict.fromkeys(map(int, cluster.consume_lines("b", "events"))):
        highest_value = highest_values.get(value % PARTITION_COUNT, -1)
        reordered_count += value < highest_value
        highest_values[value % PARTITION_COUNT] = max(value, highest_value)
    return f"{reordered_count} of {sent_count} messages were reordered" if reordered_count else None


run_scenario(find_violation)
