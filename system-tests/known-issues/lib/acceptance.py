"""Drives a local cluster through the command line."""

import contextlib
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any


def require(condition: object, message: str) -> None:
    if not condition:
        sys.exit(message)


def wait_until(condition: Callable[[], object], timeout_s: float, description: str) -> None:
    deadline = time.time() + timeout_s
    while not condition():
        require(time.time() < deadline, f"not within {timeout_s} s: {description}")
        time.sleep(0.5)


def find_java() -> str:
    return (
        subprocess.check_output(["bin/stretchlog", "--print-java-home"], text=True).strip()
        + "/bin/java"
    )


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_command(
        self, *arguments: object, check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            ["bin/stretchlog", *map(str, arguments), "--dir", self.directory / "cluster"],
            capture_output=True,
            text=True,
        )
        require(not check or result.returncode == 0, f"{arguments} failed: {result.stderr[-300:]}")
        return result

    def get_region(self, region: str) -> Any:
        return json.loads(self.run_command("local", "info").stdout)["regions"][region]

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json").stdout)

    def wait_until_in_sync(self, timeout_s: float) -> None:
        keys = ("leaderlessCount", "underReplicatedCount", "misplacedCount")
        wait_until(
            lambda: not any(map(self.get_status().get, keys)), timeout_s, "all replicas in sync"
        )

    def run_kcat(
        self, region: str, *arguments: object, text: str | None = None
    ) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            ["kcat", "-b", self.get_region(region)["bootstrap"], *map(str, arguments)],
            input=text,
            capture_output=True,
            text=True,
            timeout=200,
        )

    def produce_lines(
        self, region: str, topic: str, lines: Iterable[object], timeout_s: int = 15
    ) -> bool:
        return (
            self.run_kcat(
                region,
                "-P",
                "-t",
                topic,
                "-X",
                f"message.timeout.ms={timeout_s * 1000}",
                text="".join(f"{line}\n" for line in lines),
            ).returncode
            == 0
        )

    def consume_lines(self, region: str, topic: str, line_format: str = "%s") -> list[str]:
        return self.run_kcat(
            region, "-C", "-t", topic, "-o", "beginning", "-e", "-q", "-f", line_format + "\\n"
        ).stdout.splitlines()


@contextlib.contextmanager
def start_cluster(*options: object) -> Iterator[Cluster]:
    require(shutil.which("kcat"), "install kcat first")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="stretchlog-")))
    try:
        cluster.run_command("local", "up", *options)
        yield cluster
    finally:
        cluster.run_command("local", "down", "--kill", check=False)
        shutil.rmtree(cluster.directory, ignore_errors=True)
