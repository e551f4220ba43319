"""Workers of distributed Kafka Connect."""

import json
import socket
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

from lib.acceptance import Cluster, find_java

NO_REBALANCE_DELAY = {"scheduled.rebalance.max.delay.ms": "0"}
LOG_CONFIG = """rootLogger.level=info
rootLogger.appenderRef.file.ref=file
appender.file.type=File
appender.file.name=file
appender.file.layout.type=PatternLayout
appender.file.layout.pattern=%d{UNIX_MILLIS} %m%n
appender.file.fileName="""


def get_log_path(cluster: Cluster, region: str) -> Path:
    """Each entry of the log starts with its Unix time in milliseconds."""
    return cluster.directory / f"worker-{region}.log"


def call_worker(port: int, method: str, path: str, body: dict[str, str] | None = None) -> Any:
    """Returns the parsed response, or None after an error."""
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}{path}",
        body and json.dumps(body).encode(),
        {"Content-Type": "application/json"},
        method=method,
    )
    try:
        return json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20)
        )
    except OSError:
        return None


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def start_worker(
    cluster: Cluster, region: str, port: int, overrides: dict[str, str]
) -> subprocess.Popen[bytes]:
    settings = {
        "bootstrap.servers": cluster.get_region(region)["bootstrap"],
        "group.id": "connect",
        "listeners": f"http://127.0.0.1:{port}",
        "plugin.discovery": "service_load",
        **{f"{name}.storage.topic": f"connect-{name}" for name in ("config", "offset", "status")},
        **{
            f"{name}.converter": "org.apache.kafka.connect.storage.StringConverter"
            for name in ("key", "value")
        },
        **overrides,
    }
    path = cluster.directory / f"worker-{region}.properties"
    path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
    log_config_path = cluster.directory / f"log4j2-{region}.properties"
    log_config_path.write_text(LOG_CONFIG + str(get_log_path(cluster, region)))
    return subprocess.Popen(
        [
            find_java(),
            "-Xmx384m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            f"-Dlog4j2.configurationFile={log_config_path}",
            "-cp",
            ".build/clients/kafka/*",
            "org.apache.kafka.connect.cli.ConnectDistributed",
            path,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
