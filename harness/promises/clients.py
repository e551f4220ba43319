#!/usr/bin/env python3
"""Runs one region's probes and clients, waits for recovery, and reads the final log back."""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import object_storage
import transaction_rules
from history import PARTITION_COUNT, RETENTION_MS, HistoryWriter, get_time_ms
from machine import wait_until
from record import Clients
from topology import REGIONS, STRETCHLOG, Topology

SOURCE_DIRECTORY = Path(__file__).parent
CURRENT_LIBRDKAFKA = STRETCHLOG.parents[1] / ".build/clients/tools/lib/librdkafka.so.1"
JVM_OPTIONS = ["-Xmx1g", "-XX:+UseSerialGC", "-XX:-UsePerfData"]
RECOVERY_TIMEOUT_S = 300
# Near the limit of an idempotent producer, which has five one-partition requests in flight.
LIBRDKAFKA_RATE = 200
# With client security, this region's clients log in by certificate, and the others by SCRAM.
CERTIFICATE_REGION = "c"
TIERED_TOPICS = ["keep", "expire", transaction_rules.TOPIC]
TOPIC_OPTIONS = {
    "keep": [f"--partitions={PARTITION_COUNT}"],
    "expire": [f"--partitions={PARTITION_COUNT}", f"--set=retention.ms={RETENTION_MS}"],
    "compact": [
        f"--partitions={PARTITION_COUNT}",
        "--set=cleanup.policy=compact",
        "--set=segment.ms=1",
    ],
    "idle": ["--partitions=1000"],
    transaction_rules.TOPIC: [f"--partitions={transaction_rules.PARTITION_COUNT}"],
}


def create_java_command(source_file: str, *arguments: object) -> list[str]:
    java = Path(os.environ.get("JAVA_HOME", "/usr")) / "bin" / "java"
    library = Path(os.environ.get("STRETCHLOG_LIB", STRETCHLOG.parents[1] / "lib"))
    command = [java, *JVM_OPTIONS, "-cp", library / "*", SOURCE_DIRECTORY / source_file, *arguments]
    return list(map(str, command))


def format_java_config(topology: Topology, region: str, bootstrap_servers: str, user: str) -> str:
    lines = [f"bootstrap.servers={bootstrap_servers}"]
    if not topology.has_client_security:
        return lines[0]
    lines += [
        "ssl.truststore.type=PEM",
        f"ssl.truststore.location={topology.get_secret_file('listener.crt')}",
    ]
    if region == CERTIFICATE_REGION:
        lines += [
            "security.protocol=SSL",
            "ssl.keystore.type=PEM",
            f"ssl.keystore.location={topology.get_secret_file('client.pem')}",
        ]
    else:
        password = topology.get_secret_file("password").read_text()
        lines += [
            "security.protocol=SASL_SSL",
            "sasl.mechanism=SCRAM-SHA-256",
            "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required"
            f' username="{user}" password="{password}";',
        ]
    return "\n".join(lines)


def create_librdkafka_config(
    topology: Topology, region: str, bootstrap_servers: str
) -> dict[str, object]:
    config: dict[str, object] = {"bootstrap.servers": bootstrap_servers}
    if not topology.has_client_security:
        return config
    config["ssl.ca.location"] = str(topology.get_secret_file("listener.crt"))
    if region == CERTIFICATE_REGION:
        config |= {
            "security.protocol": "SSL",
            "ssl.certificate.location": str(topology.get_secret_file("client.crt")),
            "ssl.key.location": str(topology.get_secret_file("client.key")),
        }
    else:
        config |= {
            "security.protocol": "SASL_SSL",
            "sasl.mechanism": "SCRAM-SHA-256",
            "sasl.username": "application",
            "sasl.password": topology.get_secret_file("password").read_text(),
        }
    return config


def wait_until_in_sync(topology: Topology, region: str, min_topic_count: int = 0) -> bool:
    """Requires five answers in a row, because status is built from periodic reports."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    answer_count = 0
    while answer_count < 5 and time.monotonic() < deadline:
        time.sleep(1)
        try:
            status = topology.call_admin_api(region, "status")
        except OSError:
            answer_count = 0
            continue
        pending = ["isStale", "underReplicatedCount", "driftCount", "permits"]
        is_ready = status["isReady"] and status["topicCount"] >= min_topic_count
        answer_count = answer_count + 1 if is_ready and not any(map(status.get, pending)) else 0
    return answer_count == 5


def create_topics_and_user(topology: Topology, region: str) -> None:
    wait_until_in_sync(topology, region)
    if topology.has_client_security:
        config = format_java_config(
            topology, region, topology.get_bootstrap_servers(region), "root"
        )
        command = create_java_command("CreateUser.java", topology.get_secret_file("password"))
        subprocess.run(command, input=config, text=True, check=True)
    for name, options in TOPIC_OPTIONS.items():
        command = topology.create_command("topic", "create", name, *options)
        if topology.has_object_storage and name in TIERED_TOPICS:
            command += object_storage.TIERED_TOPIC_OPTIONS
        subprocess.run(command, check=True)


def start_current_librdkafka(
    config: dict[str, object], script: str, *arguments: object
) -> subprocess.Popen[str]:
    process = subprocess.Popen(
        [sys.executable, SOURCE_DIRECTORY / script, *map(str, arguments)],
        stdin=subprocess.PIPE,
        env=os.environ | {"LD_PRELOAD": str(CURRENT_LIBRDKAFKA)},
        text=True,
    )
    print(json.dumps(config, default=str), file=process.stdin, flush=True)
    return process


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Topology, metavar="config_directory")
    parser.add_argument("region", choices=REGIONS)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--java-rate", type=float, default=600, help="messages per second")
    parser.add_argument("--librdkafka-rate", type=float, default=LIBRDKAFKA_RATE)
    parser.add_argument(
        "--end", type=int, help="Unix time at which the faults end; default: from check_promises.py"
    )
    parser.add_argument("--transactions", action="store_true", help="add transactional copy jobs")
    arguments = parser.parse_args()
    if not CURRENT_LIBRDKAFKA.exists():
        parser.error(f"{CURRENT_LIBRDKAFKA} is missing: run system-tests/clients/install")
    topology, region, directory = arguments.topology, arguments.region, arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    if topology.has_object_storage:
        object_storage.start_server(topology, region, directory / "object-storage")
    if region == REGIONS[0]:
        create_topics_and_user(topology, region)
    # The count includes __consumer_offsets.
    if not wait_until_in_sync(topology, region, len(TOPIC_OPTIONS) + 1):
        sys.exit(f"the topics were not in sync after {RECOVERY_TIMEOUT_S} s")

    regional_servers = topology.get_bootstrap_servers(region)
    servers = topology.get_bootstrap_servers() if topology.has_client_cidrs else regional_servers
    probe_arguments = [topology.config_directory, region, directory]
    probe = subprocess.Popen([sys.executable, SOURCE_DIRECTORY / "probe.py", *probe_arguments])
    java_config_file = directory / "client.properties"
    java_config_file.write_text(format_java_config(topology, region, servers, "application"))
    java_arguments = [region, regional_servers, directory, arguments.java_rate]
    recorder = subprocess.Popen(create_java_command("Recorder.java", *java_arguments))
    wait_until((directory / "ready").exists)
    config = create_librdkafka_config(topology, region, servers)
    history = HistoryWriter(directory, region, "librdkafka")
    stop_file = directory / "stop"
    producers = Clients(config, history).start_producers(arguments.librdkafka_rate, stop_file)
    member = start_current_librdkafka(config, "group_member.py", directory, region)

    end_s = arguments.end or topology.wait_for_schedule_times()[1]
    copier = None
    if arguments.transactions:
        script = "transactional_clients.py"
        copier = start_current_librdkafka(config, script, directory, region, end_s)
    time.sleep(max(0, end_s - time.time()))
    if not wait_until_in_sync(topology, region):
        history.write_event("unrecovered", get_time_ms())
    stop_file.touch()
    for producer in producers:
        producer.join()
    if recorder.wait() != 0:
        history.write_event("fatal", get_time_ms(), f"Recorder_exit_code_{recorder.returncode}")
    probe.terminate()
    Clients(config, HistoryWriter(directory, region, "log")).read_log()
    if member.poll() is not None:
        history.write_event("fatal", get_time_ms(), f"group_member_exit_code_{member.returncode}")
    member.terminate()
    if copier is not None:
        copier.communicate()
        if copier.returncode != 0:
            history.write_event("fatal", get_time_ms(), f"copier_exit_code_{copier.returncode}")


if __name__ == "__main__":
    main()
