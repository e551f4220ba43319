"""Like proxy-failback-duplicates-records, behind an HAProxy that does not send the PROXY protocol.

With --control nothing is paused.
"""

import subprocess

from lib.acceptance import Cluster
from lib.proxy_failback import find_duplicates
from lib.scenario import run_scenario


def find_violation(cluster: Cluster) -> str | None:
    listeners, routes = [], []
    for broker in cluster.get_region("a")["brokers"]:
        host, port = broker["address"].split(":")
        prefix, last_byte = host.rsplit(".", 1)
        listeners.append(f"{prefix}.{int(last_byte) % 250 + 1}:{port}")
        http_port = broker["monitoringUrl"].rsplit(":", 1)[1]
        routes.append(f"--route={listeners[-1]},{broker['address']},{http_port}")
    config_file = cluster.directory / "haproxy.cfg"
    config_file.write_bytes(
        subprocess.check_output(["bin/stretchlog", "load-balancer-config", *routes])
    )
    with subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", config_file]) as proxy:
        try:
            return find_duplicates(cluster, listeners[0])
        finally:
            proxy.kill()


run_scenario(find_violation)
