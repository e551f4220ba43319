"""A planned restart must not be refused for a broker that starts and serves.

The brokers accept SCRAM and client certificates. The CA in client_ca_file has expired, which affects
neither the start nor the SCRAM clients. With --control it is valid.
"""

import subprocess

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

KEY_OPTIONS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def find_violation(cluster: Cluster) -> str | None:
    directory = cluster.directory / "cluster"
    cluster.run_command("topic", "create", "events", "--partitions", 3)
    cluster.run_command("local", "down")
    for arguments in (
        f"req -x509 {KEY_OPTIONS} -subj /CN=broker -days 90 -keyout broker.key -out broker.pem",
        f"req -new {KEY_OPTIONS} -subj /CN=client-ca -keyout ca.key -out ca.csr",
        f"x509 -req -in ca.csr -key ca.key -days {90 if IS_CONTROL else 0} -out client-ca.pem",
    ):
        subprocess.run(
            ["openssl", *arguments.split()], cwd=directory, check=True, capture_output=True
        )
    (directory / "password").write_text("secret")
    with open(directory / "cluster.yaml", "a") as config:
        config.write(
            "client_security:\n  scram: true\n  bootstrap_user: {name: root, password_file: password}\n"
            "  tls: {certificate_file: broker.pem, private_key_file: broker.key,"
            " client_ca_file: client-ca.pem}\n"
        )
    cluster.run_command("local", "up")
    cluster.wait_until_in_sync(60)
    settings = (
        "security.protocol=SASL_SSL sasl.mechanism=SCRAM-SHA-512 sasl.username=root sasl.password=secret"
        f" ssl.ca.location={directory}/broker.pem ssl.endpoint.identification.algorithm=none"
        " message.timeout.ms=20000"
    )
    options = [part for setting in settings.split() for part in ("-X", setting)]
    result = cluster.run_kcat("a", "-P", "-t", "events", *options, text="record\n")
    require(result.returncode == 0, result.stderr)
    restart = cluster.run_command("broker", "restart", 1, "--timeout", "60s", check=False)
    if restart.returncode == 0:
        return None
    print(restart.stderr, cluster.run_command("supervisor", "status", "--region", "a", check=False))
    require("ended early" in restart.stderr, restart.stderr)
    return "broker 1 has started and serves with these files, but its restart is cancelled"


run_scenario(find_violation, "--brokers-per-region", 1)
