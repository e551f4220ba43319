"""With client_cidrs, new Java producers that list all regions must write within 15 s while one is silent.

--control lists only their own region. Runs in its own network namespace, which drops the packets to region c.
"""

import subprocess
from pathlib import Path

from lib.acceptance import Cluster
from lib.scenario import run_scenario
from lib.silent_region import (
    create_client_command,
    enter_network_namespace,
    prepare_cluster,
    silence_region_c,
)

CLIENT_SOURCE = Path(__file__).with_suffix(".d") / "StartingProducers.java"


def find_violation(cluster: Cluster) -> str | None:
    prepare_cluster(cluster)
    command = create_client_command(cluster, CLIENT_SOURCE)
    silence_region_c(cluster)
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    waiting_count = int(result.stdout.splitlines()[-1])
    return f"{waiting_count} producers have not written after 15 s" if waiting_count else None


enter_network_namespace()
run_scenario(find_violation)
