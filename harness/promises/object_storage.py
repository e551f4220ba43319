"""Runs a region's SeaweedFS server on its client machine, which no power loss affects."""

import functools
import json
import secrets
import subprocess
from pathlib import Path

from machine import wait_until
from topology import REGIONS, Topology

BUCKET = "stretchlog"
SIGNING_REGION = "us-east-1"
ACCESS_KEY_ID = "promises"
FIRST_PORT = 18900
START_TIMEOUT_S = 120
PORT_OPTIONS = [
    f"{server}.port{suffix}"
    for server in ("s3", "master", "volume", "filer")
    for suffix in ("", ".grpc")
]
TIERED_TOPIC_OPTIONS = [
    "--set=remote.storage.enable=true",
    "--set=segment.ms=30000",
    "--set=segment.bytes=1048576",
    "--set=local.retention.ms=1000",
]


def get_s3_port(region: str) -> int:
    """The regions' ports differ, because SeaweedFS names its sockets in /tmp by port."""
    return FIRST_PORT + REGIONS.index(region) * len(PORT_OPTIONS)


def get_endpoint(topology: Topology, region: str) -> str:
    return f"http://{topology.client_hosts[region]}:{get_s3_port(region)}"


def configure_bucket(topology: Topology, region: str) -> dict[str, object]:
    """Writes the region's credentials, and returns its `remote_storage` section."""
    credentials_file = topology.get_secret_file(f"s3-{region}.credentials")
    credentials_file.write_text(
        f"[default]\naws_access_key_id = {ACCESS_KEY_ID}\n"
        f"aws_secret_access_key = {secrets.token_hex(16)}\n"
    )
    return {
        "endpoint": get_endpoint(topology, region),
        "signing_region": SIGNING_REGION,
        "bucket": BUCKET,
        "path_style": True,
        "credentials_file": str(credentials_file),
    }


def try_command(command: list[str]) -> bool:
    return subprocess.run(command).returncode == 0


def start_server(topology: Topology, region: str, directory: Path) -> None:
    """Returns once the cluster owns the bucket."""
    directory.mkdir()
    secret = topology.get_secret_file(f"s3-{region}.credentials").read_text().split()[-1]
    credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": secret}]
    identity = {"name": ACCESS_KEY_ID, "actions": ["Admin"], "credentials": credentials}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    host = topology.client_hosts[region]
    command = ["weed", "server", f"-ip={host}", f"-ip.bind={host}", f"-dir={directory}"]
    command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=1000"]
    command += ["-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json"]
    command += ["-s3.localSocket=s3.sock", "-s3.port.iceberg=0"]
    command += [f"-{name}={port}" for port, name in enumerate(PORT_OPTIONS, get_s3_port(region))]
    with (directory.parent / "weed.log").open("ab") as log:
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
    create = ["curl", "-sf", "--noproxy", "*", "-X", "PUT", "--user", f"{ACCESS_KEY_ID}:{secret}"]
    create += ["--aws-sigv4", f"aws:amz:{SIGNING_REGION}:s3"]
    create += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    create += [f"{get_endpoint(topology, region)}/{BUCKET}"]
    claim = topology.create_command("remote-storage", "claim", "--region", region)
    for step in (create, claim):
        if not wait_until(functools.partial(try_command, step), START_TIMEOUT_S):
            raise TimeoutError(f"{step[0]} did not succeed within {START_TIMEOUT_S} s")
