"""An idempotent sarama 1.22 producer that awaits each send, during a fault."""

import os
import subprocess
import time
from pathlib import Path

from lib.acceptance import Cluster, require, wait_until
from lib.faults import Fault
from lib.kafka_wire import Connection
from lib.scenario import IS_CONTROL

SUCCESS = "<nil>"


def build_producer(program_path: Path) -> None:
    environment = {
        "CGO_CFLAGS": "-w",
        "GO111MODULE": "off",
        "GOPATH": "/usr/share/gocode",
        "GOCACHE": os.path.abspath(".build/clients/go-cache"),
    }
    source_path = Path(__file__).with_suffix(".go")
    subprocess.run(
        ["go", "build", "-o", program_path, source_path], env=os.environ | environment, check=True
    )


def wait_for_producer_ids(address: str) -> None:
    """sarama ignores a new Kafka broker's error, and then writes without idempotence."""
    connection = Connection(address)
    wait_until(lambda: connection.init_producer_id() >= 0, 30, f"{address} issues producer ids")


def find_failed_sends(cluster: Cluster, run_fault: Fault) -> str | None:
    program_path, output_path = cluster.directory / "producer", cluster.directory / "results"
    build_producer(program_path)
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    for broker in cluster.get_region("a")["brokers"]:
        wait_for_producer_ids(broker["address"])
    producer = subprocess.Popen(
        [program_path, cluster.get_region("a")["bootstrap"], "events"], stdout=output_path.open("w")
    )
    try:
        wait_until(lambda: SUCCESS in output_path.read_text(), 30, "a send succeeds")
        if not IS_CONTROL:
            run_fault(cluster)
        time.sleep(15)
        earlier_count = len(output_path.read_text().splitlines())
        time.sleep(10)
    finally:
        producer.kill()
    results = output_path.read_text().splitlines()[earlier_count:]
    require(results, "no send completed in the last 10 s")
    if SUCCESS in results:
        return None
    return f"all {len(results)} sends from 15 s after the fault failed: {results[-1]}"
