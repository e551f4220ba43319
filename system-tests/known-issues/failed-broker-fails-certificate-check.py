"""librdkafka 2.0 must report no certificate error while a broker with an IP address is paused. --control pauses none."""

import subprocess
import time

from confluent_kafka import KafkaError, Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

PARTITION_COUNT = 6
PRODUCER_COUNT = 8


def enable_tls(cluster: Cluster) -> str:
    """Returns the path of a certificate for the IP addresses of region a."""
    directory = cluster.directory / "cluster"
    addresses = cluster.get_region("a")["bootstrap"].split(",")
    names = ",".join({"IP:" + address.split(":")[0] for address in addresses})
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=broker"
        f" -addext subjectAltName={names} -keyout listener.key -out listener.crt"
    )
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    cluster.run_command("local", "down")
    with open(directory / "cluster.yaml", "a") as config:
        config.write(
            "client_security:\n  tls: {certificate_file: listener.crt, private_key_file: listener.key}\n"
        )
    cluster.run_command("local", "up")
    return str(directory / "listener.crt")


def produce_records(producers: list[Producer], duration_s: int) -> None:
    for index in range(duration_s * 20):
        for producer in producers:
            producer.produce("events", b"value", partition=index % PARTITION_COUNT)
            producer.poll(0)
        time.sleep(0.05)
    require(not any(producer.flush(15) for producer in producers), "records were not delivered")


def find_violation(cluster: Cluster) -> str | None:
    errors: list[KafkaError] = []
    settings = {
        "bootstrap.servers": cluster.get_region("a")["bootstrap"],
        "security.protocol": "SSL",
        "ssl.ca.location": enable_tls(cluster),
        "error_cb": errors.append,
        "log_level": 0,
    }
    cluster.run_command("topic", "create", "events", "--partitions", PARTITION_COUNT)
    cluster.wait_until_in_sync(60)
    producers = [Producer(settings) for _ in range(PRODUCER_COUNT)]
    produce_records(producers, 3)
    if not IS_CONTROL:
        cluster.run_command("local", "pause-node", 1)
    # Only a write after the pins' lease of 10 s moves a producer.
    produce_records(producers, 20)
    error_count = sum(error.code() == KafkaError._SSL for error in errors)
    return f"the producers reported {error_count} certificate errors" if error_count else None


run_scenario(find_violation)
