"""An ACL that denies a client's address must apply behind HAProxy. With --control there is no proxy."""

import time

from lib.acceptance import Cluster, require
from lib.kafka_wire import Connection, encode_array
from lib.scenario import IS_CONTROL, run_scenario
from lib.security import change_acl, enable_scram, login

CLIENT_HOST = "127.0.0.99"


def can_see_topic(cluster: Cluster, client_host: str) -> bool:
    connection = Connection(cluster.get_region("a")["bootstrap"], source_host=client_host)
    login(connection)
    return b"payroll" in connection.send_request(3, 0, encode_array([])).getvalue()


def find_violation(cluster: Cluster) -> str | None:
    enable_scram(cluster)
    cluster.run_command("topic", "create", "payroll", "--partitions", 1)
    change_acl(
        cluster,
        "--add",
        "--allow-principal",
        "User:alice",
        "--deny-principal",
        "User:alice",
        "--deny-host",
        CLIENT_HOST,
        "--topic",
        "payroll",
    )
    time.sleep(2)
    require(can_see_topic(cluster, "127.0.0.98"), "another address is denied")
    return (
        f"the denied address {CLIENT_HOST} sees the topic"
        if can_see_topic(cluster, CLIENT_HOST)
        else None
    )


run_scenario(
    find_violation, "--brokers-per-region", 1, *([] if IS_CONTROL else ["--load-balancer"])
)
