"""With client_cidrs, running Java producers that list all regions must write within 15 s once two regions return.

All brokers refuse connections for 30 s, as while they restart, and region c then stays silent.
--control lists only the producers' own region. Runs in its own network namespace.
"""

import subprocess
import time
from pathlib import Path

from lib.acceptance import Cluster, require
from lib.scenario import run_scenario
from lib.silent_region import (
    create_client_command,
    enter_network_namespace,
    filter_client_ports,
    prepare_cluster,
    silence_region_c,
)

CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "RunningProducers.java"
OUTAGE_S = 30


def find_violation(cluster: Cluster) -> str | None:
    prepare_cluster(cluster)
    command = create_client_command(cluster, CLIENT_SOURCE)
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as client:
        require("ready\n" in (client.stdout or []), "the producers did not start")
        filter_client_ports(cluster, "abc", "restart", "reject with tcp reset")
        time.sleep(OUTAGE_S)
        silence_region_c(cluster)
        subprocess.run(["nft", "delete table ip restart"], check=True)
        waiting_count = int(client.communicate()[0].splitlines()[-1])
    return f"{waiting_count} producers have not written after 15 s" if waiting_count else None


enter_network_namespace()
run_scenario(find_violation)
