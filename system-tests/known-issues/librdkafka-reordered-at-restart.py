"""Default librdkafka producers must keep their order through planned restarts.

The client moves a partition without waiting for its requests in flight. On Stretchlog that race
needs a stall of the client or the substitute, so most runs pass. --control restarts nothing.
"""

import time

from lib.acceptance import Cluster
from lib.apache_kafka import KafkaCluster
from lib.default_producers import PARTITION_COUNT, count_anomalies, run_producers
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", PARTITION_COUNT)
    # Kafka's proxy would delay the refusals, and so widen the race.
    bootstrap = (
        cluster.direct_bootstrap
        if isinstance(cluster, KafkaCluster)
        else cluster.get_region("a")["bootstrap"]
    )
    with run_producers(TOPIC, {"bootstrap.servers": bootstrap}, 0.001) as sent_values:
        for broker_id in 1, 2:
            time.sleep(5)
            if not IS_CONTROL:
                cluster.run_command("broker", "restart", broker_id, "--timeout", "180s")
        time.sleep(5)
    count = count_anomalies(sent_values, cluster.consume_lines("b", TOPIC)).reordered_count
    return f"{count} of {len(sent_values)} messages were reordered" if count else None


run_scenario(find_violation)
