"""The documented reissue of a certificate must work for a broker that a supervisor has added.

docs/security.md: "delete its .crt file and run certificates create again". --control reissues the
certificate of a broker that the configuration file lists.
"""

import json
import subprocess

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario

RESTART_TIMEOUT = "45s"


def find_violation(cluster: Cluster) -> str | None:
    added = json.loads(cluster.run_command("broker", "add", "--region", "a", "--json").stdout)
    broker_id = 1 if IS_CONTROL else added["id"]
    config_file = cluster.directory / "cluster" / "cluster.yaml"
    certificate_file = config_file.parent / "tls" / f"node-{broker_id}.crt"
    certificate_file.unlink()
    create, check = (
        subprocess.run(
            ["bin/stretchlog", *command, "--config", config_file], capture_output=True, text=True
        )
        for command in (["certificates", "create"], ["check-config"])
    )
    if certificate_file.exists() or create.returncode != 0:
        return None
    restart = cluster.run_command(
        "broker", "restart", broker_id, "--timeout", RESTART_TIMEOUT, check=False
    )
    return (
        f"certificates create printed {create.stdout.strip()!r} and exited with 0, but"
        f" {certificate_file.name} is missing. check-config exited with {check.returncode}."
        f" broker restart: {restart.stderr.strip().splitlines()[-1]}"
    )


run_scenario(find_violation, "--brokers-per-region=1")
