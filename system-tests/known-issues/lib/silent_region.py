"""A cluster whose clients belong to region a by client_cidrs, and whose region c goes silent."""

import os
import subprocess
import sys
from pathlib import Path

from lib.acceptance import Cluster, find_java, require
from lib.apache_kafka import KafkaCluster
from lib.scenario import IS_CONTROL


def enter_network_namespace() -> None:
    if "--in-namespace" not in sys.argv:
        options = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
        os.execvp(
            "unshare", ["unshare", *options, sys.executable, "-B", *sys.argv, "--in-namespace"]
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def add_client_cidr(cluster: Cluster) -> None:
    cluster.run_command("local", "down")
    config_file = cluster.directory / "cluster/cluster.yaml"
    text, header = config_file.read_text(), "\n  a:\n"
    require(header in text, f"{config_file} has no region a")
    config_file.write_text(text.replace(header, header + "    client_cidrs: [127.0.0.0/8]\n", 1))
    cluster.run_command("local", "up")


def prepare_cluster(cluster: Cluster) -> None:
    if isinstance(cluster, KafkaCluster):
        cluster.send_clients_to_region("a")
    else:
        add_client_cidr(cluster)
    cluster.run_command("topic", "create", "events", "--partitions", 6)
    cluster.wait_until_in_sync(60)


def get_bootstrap_servers(cluster: Cluster, regions: str) -> str:
    return ",".join(cluster.get_region(region)["bootstrap"] for region in regions)


def filter_client_ports(cluster: Cluster, regions: str, table: str, verdict: str) -> None:
    addresses = get_bootstrap_servers(cluster, regions).replace(":", " . ")
    rule = f"type filter hook input priority 0; ip daddr . tcp dport {{ {addresses} }} {verdict};"
    subprocess.run(["nft", f"table ip {table} {{ chain input {{ {rule} }}; }}"], check=True)


def silence_region_c(cluster: Cluster) -> None:
    filter_client_ports(cluster, "c", "outage", "drop")
    cluster.run_command("local", "isolate", "c")


def create_client_command(cluster: Cluster, source: Path) -> list[str]:
    servers = get_bootstrap_servers(cluster, "a" if IS_CONTROL else "abc")
    return [find_java(), "-cp", ".build/clients/kafka/*", str(source), servers]
