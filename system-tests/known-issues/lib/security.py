"""Client authentication and ACLs on a local cluster, through Kafka's tools and kcat."""

import base64
import hashlib
import hmac
import subprocess

from lib.acceptance import Cluster, find_java, require
from lib.kafka_wire import Connection, encode_bytes, encode_string

PASSWORD = "secret"


def enable_scram(cluster: Cluster) -> None:
    """Restarts the cluster with the bootstrap user root, and creates the user alice."""
    directory = cluster.directory / "cluster"
    cluster.run_command("local", "down")
    (directory / "password").write_text(PASSWORD)
    with open(directory / "cluster.yaml", "a") as config:
        config.write(
            "client_security:\n  scram: true\n  bootstrap_user: {name: root, password_file: password}\n"
        )
    cluster.run_command("local", "up")
    (directory / "root.properties").write_text(
        "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=SCRAM-SHA-512\nsasl.jaas.config="
        f"org.apache.kafka.common.security.scram.ScramLoginModule required username=root password={PASSWORD};\n"
    )
    run_tool(
        cluster,
        "org.apache.kafka.tools.ConfigCommand",
        "--alter",
        "--user",
        "alice",
        "--add-config",
        f"SCRAM-SHA-512=[password={PASSWORD}]",
    )


def run_tool(cluster: Cluster, main_class: str, *arguments: str) -> None:
    subprocess.run(
        [
            find_java(),
            "-cp",
            ".build/clients/kafka/*",
            main_class,
            "--bootstrap-server",
            cluster.get_region("a")["bootstrap"],
            "--command-config",
            cluster.directory / "cluster/root.properties",
            *arguments,
        ],
        check=True,
        capture_output=True,
    )


def change_acl(cluster: Cluster, *arguments: str) -> None:
    run_tool(cluster, "org.apache.kafka.tools.AclCommand", *arguments)


def list_topics(cluster: Cluster, region: str) -> str:
    """Returns the metadata that alice may see."""
    settings = [
        "security.protocol=SASL_PLAINTEXT",
        "sasl.mechanism=SCRAM-SHA-512",
        "sasl.username=alice",
        f"sasl.password={PASSWORD}",
    ]
    return cluster.run_kcat(
        region, "-L", *(part for setting in settings for part in ("-X", setting))
    ).stdout


def login(connection: Connection) -> None:
    """Authenticates as alice with SCRAM-SHA-512."""

    def send_token(token: str) -> str:
        response = connection.send_request(36, 1, encode_bytes(token.encode()))
        require(response.read_fields("h") == 0, "the login failed")
        response.read_string()
        return response.read_bytes().decode()

    connection.send_request(17, 1, encode_string("SCRAM-SHA-512"))
    client_first = "n=alice,r=nonce"
    server_first = send_token("n,," + client_first)
    fields = dict(field.split("=", 1) for field in server_first.split(","))
    salted_password = hashlib.pbkdf2_hmac(
        "sha512", PASSWORD.encode(), base64.b64decode(fields["s"]), int(fields["i"])
    )
    client_key = hmac.digest(salted_password, b"Client Key", "sha512")
    client_final = f"c=biws,r={fields['r']}"
    signature = hmac.digest(
        hashlib.sha512(client_key).digest(),
        f"{client_first},{server_first},{client_final}".encode(),
        "sha512",
    )
    proof = bytes(left ^ right for left, right in zip(client_key, signature))
    send_token(f"{client_final},p={base64.b64encode(proof).decode()}")
