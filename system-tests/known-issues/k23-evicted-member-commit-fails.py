"""A member's commit must not fail after a cut of its region that is shorter than its session timeout.

The members report a librdkafka version whose groups are evicted early. --control cuts nothing.
"""

from confluent_kafka import Consumer, KafkaException, TopicPartition

from lib.acceptance import Cluster, wait_until
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 2)
    consumers = [
        Consumer(
            {
                "bootstrap.servers": cluster.get_region(region)["bootstrap"],
                "group.id": "readers",
                "client.software.version": "2.13.2",
                "session.timeout.ms": 45_000,
                "enable.auto.commit": False,
                "log_level": 0,
            }
        )
        for region in "ac"
    ]
    for consumer in consumers:
        consumer.subscribe(["events"])

    def is_balanced() -> bool:
        for consumer in consumers:
            consumer.poll(0.1)
        return all(len(consumer.assignment()) == 1 for consumer in consumers)

    wait_until(is_balanced, 60, "each member has one partition")
    # A group without committed offsets is not evicted.
    for consumer in consumers:
        start = TopicPartition("events", consumer.assignment()[0].partition, 0)
        consumer.commit(offsets=[start], asynchronous=False)
    position = TopicPartition("events", consumers[1].assignment()[0].partition, 0)
    if not IS_CONTROL:
        cluster.run_command("local", "isolate", "c")
    for _ in range(100):
        consumers[0].poll(0.1)
    cluster.run_command("local", "heal")
    try:
        consumers[1].commit(offsets=[position], asynchronous=False)
    except KafkaException as error:
        return f"the commit failed: {error}"
    return None


run_scenario(find_violation, "--brokers-per-region", 1)
