"""Like proxy-failback-duplicates-records, with brokers that have no proxy_listener.

The producer uses the address that Metadata names to an unrecognized library.
With --control nothing is paused.
"""

import re

from confluent_kafka.admin import AdminClient

from lib.acceptance import Cluster, require, wait_until
from lib.proxy_failback import find_duplicates
from lib.scenario import run_scenario

SETTINGS = {"client.software.name": "other", "client.software.version": "1.0"}


def remove_proxy_listeners(cluster: Cluster) -> None:
    cluster.run_command("local", "down")
    config_file = cluster.directory / "cluster/cluster.yaml"
    config_file.write_text(
        re.sub(r"(?m)^( +)proxy_listener:.*\n(\1 .*\n)*", "", config_file.read_text())
    )
    cluster.run_command("local", "up")
    proxy_config = (cluster.directory / "cluster/haproxy.cfg").read_text()
    require("send-proxy-v2 check" not in proxy_config, "HAProxy still uses a proxy_listener")


def find_violation(cluster: Cluster) -> str | None:
    remove_proxy_listeners(cluster)
    region = cluster.get_region("a")
    admin = AdminClient({"bootstrap.servers": region["bootstrap"], "log_level": 0, **SETTINGS})
    broker_id = region["brokers"][0]["id"]
    wait_until(lambda: broker_id in admin.list_topics(timeout=30).brokers, 60, "it is listed")
    broker = admin.list_topics(timeout=30).brokers[broker_id]
    return find_duplicates(cluster, f"{broker.host}:{broker.port}")


run_scenario(find_violation, "--load-balancer")
