"""kafka-configs must not say that a broker of another region does not exist. --control describes the local one."""

import subprocess

from lib.acceptance import Cluster, find_java
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    result = subprocess.run(
        [
            find_java(),
            "-cp",
            ".build/clients/kafka/*",
            "org.apache.kafka.tools.ConfigCommand",
            "--bootstrap-server",
            cluster.get_region("a")["bootstrap"],
            "--describe",
            "--broker",
            "1" if IS_CONTROL else "2",
        ],
        capture_output=True,
        text=True,
        check=True,
    )
    return result.stdout.strip() if "doesn't exist" in result.stdout else None


run_scenario(find_violation, "--brokers-per-region", 1)
