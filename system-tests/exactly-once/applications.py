"""Starts the exactly-once applications. Each copies the input to the topic "output"."""

import subprocess
import sys
import time
from pathlib import Path

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.connect import NO_REBALANCE_DELAY, call_worker, find_free_port, start_worker

DIRECTORY = Path(__file__).resolve().parent
CLIENT_DIRECTORY = Path(".build/clients")


def install_jars(name: str) -> Path:
    directory = Path(".build/exactly-once", name).resolve()
    if not directory.exists():
        goal = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies"
        pom = DIRECTORY / f"{name}.pom.xml"
        subprocess.check_call(
            ["mvn", "-q", "-B", "-f", pom, goal, f"-DoutputDirectory={directory}"]
        )
    return directory


def compile_program(cluster: Cluster, jar_directory: Path, class_name: str) -> list[object]:
    """Returns the command that runs it."""
    class_directory = cluster.directory / "classes"
    class_path = f"{jar_directory}/*:{class_directory}"
    source = DIRECTORY / f"{class_name}.java"
    javac = find_java() + "c"
    subprocess.check_call([javac, "-proc:none", "-cp", class_path, "-d", class_directory, source])
    options = ["-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
    return [find_java(), *options, "-cp", class_path, class_name]


class Application:
    """A consumer group with a member in region c, and one in region a."""

    def __init__(self, cluster: Cluster, command: list[object], max_stall_s: float) -> None:
        self.cluster = cluster
        self.command = command
        self.max_stall_s = max_stall_s
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_before_cut(self) -> None:
        for region in "ca":
            self.start_instance(region)
        wait_until(
            lambda: all("copied" in self.get_log_path(region).read_text() for region in "ca"),
            180,
            "both instances copy records",
        )

    def prepare_cut(self) -> None:
        """Runs just before the cut of region c."""

    def fail_over(self) -> None:
        """Does what an operator would after the cut of region c."""

    def get_log_path(self, region: str) -> Path:
        return self.cluster.directory / f"application-{region}.log"

    def start_instance(self, region: str, *arguments: object) -> None:
        bootstrap = self.cluster.get_region(region)["bootstrap"]
        command = [*self.command, bootstrap, region, self.cluster.directory, *arguments]
        with self.get_log_path(region).open("w") as log:
            self.processes[region] = subprocess.Popen(map(str, command), stdout=log, stderr=log)

    def kill_instances(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()


class FlinkJob(Application):
    """Runs in region c, and is restored in region a from a checkpoint that it has not committed."""

    def start_before_cut(self) -> None:
        self.start_instance("c")

    def prepare_cut(self) -> None:
        (self.cluster.directory / "block-c").touch()
        wait_until(self.is_commit_blocked, 60, "a checkpoint stays uncommitted")

    def is_commit_blocked(self) -> bool:
        checkpoint = self.find_checkpoint()
        time.sleep(5)
        return self.find_checkpoint() == checkpoint

    def fail_over(self) -> None:
        self.kill_instances()
        self.start_instance("a", self.find_checkpoint())

    def find_checkpoint(self) -> Path:
        paths = self.cluster.directory.glob("checkpoints-c/*/chk-*/_metadata")
        return max((path.parent for path in paths), key=lambda path: int(path.name[4:]))


class ConnectSource(Application):
    """A file source that starts on a worker in region c, and moves to one in region a."""

    def start_before_cut(self) -> None:
        port = self.start_ready_worker("c")
        path = self.cluster.directory / "input.txt"
        config = {"connector.class": "FileStreamSource", "topic": "output", "file": str(path)}
        require(call_worker(port, "PUT", "/connectors/file/config", config), "no connector")
        wait_until(lambda: call_worker(port, "GET", "/connectors/file/tasks"), 60, "a task")
        self.start_ready_worker("a")

    def start_ready_worker(self, region: str) -> int:
        port = find_free_port()
        settings = {"exactly.once.source.support": "enabled", **NO_REBALANCE_DELAY}
        self.processes[region] = start_worker(self.cluster, region, port, settings)
        wait_until(lambda: call_worker(port, "GET", "/health"), 180, f"worker {region} is ready")
        return port


def create_application(name: str, cluster: Cluster) -> Application:
    """A stall of over 60 s is the transaction timeout of a member that is not evicted."""
    match name:
        case "java":
            command = compile_program(cluster, CLIENT_DIRECTORY / "streams", "JavaCopier")
            return Application(cluster, command, 15)
        case "java-3.9":
            command = compile_program(cluster, CLIENT_DIRECTORY / "java-3.9", "JavaCopier")
            return Application(cluster, command, 15)
        case "librdkafka":
            return Application(cluster, [sys.executable, DIRECTORY / "librdkafka_copier.py"], 75)
        case "streams":
            command = compile_program(cluster, CLIENT_DIRECTORY / "streams", "StreamsCopier")
            return Application(cluster, command, 15)
        case "spring":
            command = compile_program(cluster, install_jars("spring"), "SpringCopier")
            return Application(cluster, command, 15)
        case "flink":
            return FlinkJob(
                cluster, compile_program(cluster, install_jars("flink"), "FlinkCopier"), 90
            )
        case "connect":
            return ConnectSource(cluster, [], 90)
    sys.exit(f"unknown application {name!r}")
