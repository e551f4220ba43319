"""Hashes the batches that each region serves, with DigestReplicas.java."""

import subprocess

from java_tools import build_java_command
from layout import REGIONS, Layout
from network import Network

TOPIC_PATTERN = "(?!__).*"


def digest_replicas(layout: Layout, network: Network) -> dict[str, str]:
    """Returns each region's size and digest. The topics must be idle."""
    processes = {
        region: subprocess.Popen(
            network.wrap_command(
                region,
                build_java_command(
                    "DigestReplicas.java", layout.get_bootstrap_servers(region), TOPIC_PATTERN
                ),
            ),
            stdout=subprocess.PIPE,
            text=True,
        )
        for region in REGIONS
    }
    outputs = {region: process.communicate()[0] for region, process in processes.items()}
    for region, process in processes.items():
        if process.returncode != 0:
            raise ChildProcessError(f"could not hash the replicas of region {region}")
    return {region: output.strip() for region, output in outputs.items()}
