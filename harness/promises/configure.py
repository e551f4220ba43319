#!/usr/bin/env python3
"""Writes the configuration directory of a cluster to check. Copy it to every machine."""

import argparse
import json
import os
import secrets
import subprocess
from pathlib import Path

from object_storage import configure_bucket
from topology import REGIONS, Topology

CLIENT_SECURITY = {
    "tls": {
        "certificate_file": "tls/listener.crt",
        "private_key_file": "tls/listener.key",
        "client_ca_file": "tls/client.crt",
    },
    "scram": True,
    "bootstrap_user": {"name": "root", "password_file": "tls/password"},
}


def describe_region(topology: Topology, region: str) -> dict[str, object]:
    controller, *brokers = map(topology.describe_node, topology.list_nodes(region))
    settings: dict[str, object] = {"controller": controller, "brokers": brokers}
    if topology.is_supervised:
        directory = topology.data_directory / f"supervisor-{region}"
        jvm_options = os.environ.get("STRETCHLOG_JVM_OPTIONS", "").split()
        settings["supervisor"] = {"data_directory": str(directory), "jvm_options": jvm_options}
    if topology.has_client_cidrs:
        settings["client_cidrs"] = [f"{topology.client_hosts[region]}/32"]
    if topology.has_object_storage:
        settings["remote_storage"] = configure_bucket(topology, region)
    return settings


def write_config_file(topology: Topology) -> None:
    settings: dict[str, object] = {
        "peer_tls": {
            "certificate_file": "tls/node-{node_id}.crt",
            "private_key_file": "tls/node-{node_id}.key",
            "ca_file": "tls/ca.crt",
        },
        "admin_token_file": "tls/admin-{region}.token",
        "regions": {region: describe_region(topology, region) for region in REGIONS},
        # The default interval is longer than a run.
        "tuning": {"scrub": {"interval_ms": 60_000}, "controller": {"admin_tls": True}},
    }
    if topology.has_client_security:
        settings["client_security"] = CLIENT_SECURITY
    else:
        settings["insecure"] = True
    # JSON values are valid YAML. The top level is a block mapping, because `init` appends to it.
    lines = (f"{key}: {json.dumps(value)}\n" for key, value in settings.items())
    topology.config_file.write_text("".join(lines))


def create_client_secrets(topology: Topology) -> None:
    topology.get_secret_file("password").write_text(secrets.token_hex(16))
    names = ",".join({f"IP:{node.host}" for node in topology.nodes})
    create_certificate(topology, "listener", "CN=broker", f"-ext san={names}")
    create_certificate(topology, "client", "CN=application")
    parts = (topology.get_secret_file(f"client.{suffix}").read_text() for suffix in ("key", "crt"))
    topology.get_secret_file("client.pem").write_text("".join(parts))


def create_certificate(topology: Topology, name: str, subject: str, options: str = "") -> None:
    """It is valid from yesterday, since a node does not start while its clock precedes that."""
    path = f"tls/{name}"
    for command in (
        f"keytool -genkeypair -keyalg EC -dname {subject} -ext bc:c {options} -startdate -1d"
        f" -validity 30 -keystore {path}.p12 -storepass temporary",
        f"openssl pkcs12 -in {path}.p12 -passin pass:temporary -nodes -out {path}.bundle",
        f"openssl pkey -in {path}.bundle -out {path}.key",
        f"openssl x509 -in {path}.bundle -out {path}.crt",
    ):
        subprocess.run(command.split(), cwd=topology.config_directory, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_directory")
    parser.add_argument(
        "regions",
        nargs=len(REGIONS),
        metavar="CLIENT,SERVER[,SERVER...]",
        help="a region's IPv4 addresses; with one server machine each, supervisors run the nodes",
    )
    parser.add_argument("--data-directory", required=True, help="on a file system of its own")
    parser.add_argument("--brokers-per-region", type=int, default=3)
    parser.add_argument("--client-security", action="store_true", help="TLS, SCRAM and ACLs")
    parser.add_argument("--client-cidrs", action="store_true", help="bootstrap from all regions")
    parser.add_argument("--object-storage", action="store_true", help="needs weed in the PATH")
    arguments = parser.parse_args()
    directory = Path(arguments.config_directory)
    (directory / "tls").mkdir(mode=0o700, parents=True)
    (directory / "topology.json").write_text(json.dumps(vars(arguments)))
    topology = Topology(directory)
    write_config_file(topology)
    if topology.has_client_security:
        create_client_secrets(topology)
    subprocess.run(topology.create_command("certificates", "create"), check=True)
    subprocess.run(topology.create_command("init"), check=True)


if __name__ == "__main__":
    main()
