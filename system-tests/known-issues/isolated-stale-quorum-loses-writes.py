"""Records that are acknowledged after a topic was recreated must be in the new topic.

Two replicas are down during the recreation, and start while every node that knows of it is down.
--control leaves the other brokers running.
"""

import time

from lib.acceptance import Cluster, require
from lib.kafka_wire import Connection, encode_array, encode_string, pack_fields
from lib.scenario import IS_CONTROL, run_scenario

TOPIC, RECORD_COUNT = "orders", 100
STALE_IDS = (3, 5)
STOPPED_IDS = (1001, 1002, 1003) if IS_CONTROL else (1001, 1002, 1003, 1, 2, 4, 6)


def create_topic_on_brokers(cluster: Cluster, broker_ids: list[int]) -> None:
    assignment = pack_fields("i", 0) + encode_array(
        [pack_fields("i", node_id) for node_id in broker_ids]
    )
    entry = (
        encode_string(TOPIC)
        + pack_fields("ih", -1, -1)
        + encode_array([assignment])
        + encode_array([])
    )
    connection = Connection(cluster.get_region("a")["bootstrap"])
    response = connection.send_request(
        19, 4, encode_array([entry]) + pack_fields("i?", 30000, False)
    )
    response.read_fields("ii")
    response.read_string()
    require(response.read_fields("h") == 0, "CreateTopics failed")


def find_violation(cluster: Cluster) -> str | None:
    address = cluster.get_region("b")["brokers"][0]["address"]
    create_topic_on_brokers(cluster, [1, *STALE_IDS])
    require(cluster.produce_lines("a", TOPIC, ["old"]), "the write to the old topic failed")
    cluster.wait_until_in_sync(60)
    for node_id in STALE_IDS:
        cluster.run_command("local", "kill-node", node_id, "--hold")
    cluster.run_command("topic", "delete", TOPIC)
    create_topic_on_brokers(cluster, [2, 4, 6])
    require(cluster.produce_lines("b", TOPIC, ["new"]), "the write to the new topic failed")
    for node_id in STOPPED_IDS:
        cluster.run_command("local", "kill-node", node_id, "--hold")
    for node_id in STALE_IDS:
        cluster.run_command("local", "start-node", node_id)
    time.sleep(25)
    options = ["-b", address, "-P", "-t", TOPIC, "-v", "-v", "-X", "message.timeout.ms=15000"]
    result = cluster.run_kcat(
        "b", *options, text="".join(f"record-{index}\n" for index in range(RECORD_COUNT))
    )
    acknowledged_count = result.stderr.count("Message delivered")
    for node_id in STOPPED_IDS:
        cluster.run_command("local", "start-node", node_id)
    time.sleep(10)
    cluster.wait_until_in_sync(120)
    stored_count = len(set(cluster.consume_lines("a", TOPIC)) - {"new"})
    if stored_count >= acknowledged_count:
        return None
    return f"of {acknowledged_count} acknowledged records, the topic holds {stored_count}"


run_scenario(find_violation, "--brokers-per-region", 2)
