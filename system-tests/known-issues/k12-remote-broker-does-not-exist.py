"""Kafka's tools must not say that a broker of another region does not exist.

Nor may kafka-log-dirs show the local disk for it. --control describes the local broker.
"""

import json
import subprocess

from lib.acceptance import Cluster, find_java
from lib.scenario import IS_CONTROL, run_scenario

LOCAL_BROKER_ID = 1


def find_violation(cluster: Cluster) -> str | None:
    broker_id = LOCAL_BROKER_ID if IS_CONTROL else 2
    config_path = cluster.directory / "tool.properties"
    config_path.write_text("client.id=inventory\n")
    command = [find_java(), "-cp", ".build/clients/kafka/*"]
    options = ["--bootstrap-server", cluster.get_region("a")["bootstrap"], "--describe"]
    log_dirs = "org.apache.kafka.tools.LogDirsCommand"
    for arguments in (
        [log_dirs, f"--broker-list={broker_id}"],
        [log_dirs],
        [
            "org.apache.kafka.tools.ConfigCommand",
            f"--broker={broker_id}",
            f"--command-config={config_path}",
        ],
    ):
        result = subprocess.run(command + arguments + options, capture_output=True, text=True)
        output = result.stdout + result.stderr
        if result.returncode != 0 or "exist" in output:
            return " ".join(output.split())
        if arguments[0] == log_dirs:
            for broker in json.loads(result.stdout.splitlines()[-1])["brokers"]:
                if (broker["logDirs"][0]["error"] is None) != (broker["broker"] == LOCAL_BROKER_ID):
                    return f"kafka-log-dirs printed {broker}"
    return None


run_scenario(find_violation, "--brokers-per-region", 1)
