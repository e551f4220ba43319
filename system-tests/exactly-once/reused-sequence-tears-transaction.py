"""A committed librdkafka transaction must be complete after the abort of its predecessor.

The broker is killed with a batch in flight, which the other regions store. The application aborts,
and librdkafka uses that batch's sequence again in the next transaction. With --control the batch
is acknowledged before the kill. With --renamed the broker does not recognize librdkafka, and the
next transaction may fail. With --kafka a proxy loses the response of the killed broker.
"""

import os
import signal
import sys
import time

from confluent_kafka import KafkaException, Producer

from lib.acceptance import Cluster
from lib.apache_kafka import KafkaCluster
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "orders"
UNKNOWN_SOFTWARE = {"client.software.name": "ledger", "client.software.version": "1.0"}
ROUND_TRIP_MS = 200
VALUES = ["committed-1", "committed-2", "committed-3"]
IS_RENAMED = "--renamed" in sys.argv


def find_violation(cluster: Cluster) -> str | None:
    if isinstance(cluster, KafkaCluster):
        cluster.create_topic_on_first_broker(TOPIC)
        cluster.proxies["a"].response_delay_s = ROUND_TRIP_MS / 1000
    else:
        cluster.run_command("topic", "create", TOPIC, "--partitions", 1)
    region = cluster.get_region("a")
    producer = Producer(
        {"bootstrap.servers": region["bootstrap"], "transactional.id": "ledger", "log_level": 2}
        | (UNKNOWN_SOFTWARE if IS_RENAMED else {})
    )

    def send_value(value: str, timeout_s: float) -> None:
        producer.produce(
            TOPIC,
            value,
            on_delivery=lambda error, message: print(value, error or f"offset {message.offset()}"),
        )
        producer.flush(timeout_s)

    producer.init_transactions(30)
    producer.begin_transaction()
    send_value("ABORTED-0", 30)
    send_value("ABORTED-1", 30 if IS_CONTROL else ROUND_TRIP_MS / 2000)
    os.kill(region["brokers"][0]["pid"], signal.SIGKILL)
    if isinstance(cluster, KafkaCluster):
        cluster.proxies["a"].close_connections()
        cluster.run_command("local", "kill-node", 1)
    producer.flush(0.5)
    producer.abort_transaction(60)
    cluster.wait_until_in_sync(120)
    producer.begin_transaction()
    # The first record of a transaction waits for AddPartitionsToTxn, and would share its batch.
    send_value(VALUES[0], 1.5 * ROUND_TRIP_MS / 1000)
    for value in VALUES[1:]:
        send_value(value, 0.02)
    expected = VALUES
    try:
        producer.commit_transaction(60)
    except KafkaException as error:
        if not IS_RENAMED:
            return f"the commit has failed: {error}"
        print("the commit has failed:", error)
        expected = []
    time.sleep(3)
    values = cluster.consume_lines("b", TOPIC)
    return None if values == expected else f"expected {expected}, got {values}"


run_scenario(
    find_violation, "--brokers-per-region", 1, "--rtt-ms", ",".join([str(ROUND_TRIP_MS)] * 3)
)
