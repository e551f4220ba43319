"""A transaction must not be aborted before its transaction.timeout.ms, whatever one region's clock says.

The wall clock of the producer's region is 4.5 s slow. Each transaction is committed 7 s after its
start, and its timeout is 10 s, as in Kafka Streams. With --control all clocks are right.
"""

import os
import time
from unittest import mock

from confluent_kafka import KafkaException, Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario

FAKETIME_LIBRARY = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"
CLOCK_OFFSET = "+0" if IS_CONTROL else "-4.5"
TIMEOUT_S = 10
DURATION_S = 7
TRANSACTION_COUNT = 3


def restart_with_clock_offset(cluster: Cluster, region: str) -> None:
    require(os.path.exists(FAKETIME_LIBRARY), "install libfaketime first")
    environment = {
        "LD_PRELOAD": FAKETIME_LIBRARY,
        "FAKETIME": CLOCK_OFFSET,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    cluster.run_command("local", "kill-region", region)
    with mock.patch.dict(os.environ, environment):
        cluster.run_command("local", "start-region", region)
    time.sleep(10)
    cluster.wait_until_in_sync(120)


def run_transaction(bootstrap: str, transactional_id: str) -> str | None:
    """Returns the error of a commit within the timeout."""
    producer = Producer(
        {
            "bootstrap.servers": bootstrap,
            "transactional.id": transactional_id,
            "transaction.timeout.ms": TIMEOUT_S * 1000,
            "log_level": 0,
        }
    )
    producer.init_transactions(60)
    producer.list_topics("events", 30)
    start_time = time.monotonic()
    producer.begin_transaction()
    producer.produce("events", b"value")
    require(producer.flush(DURATION_S) == 0, "the record is not acknowledged")
    time.sleep(max(0, start_time + DURATION_S - time.monotonic()))
    try:
        producer.commit_transaction(30)
    except KafkaException as error:
        elapsed_s = time.monotonic() - start_time
        require(elapsed_s < TIMEOUT_S, f"the commit has ended after {elapsed_s:.1f} s")
        return f"{error.args[0].name()} after {elapsed_s:.1f} s"
    return None


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 1)
    restart_with_clock_offset(cluster, "c")
    bootstrap = cluster.get_region("c")["bootstrap"]
    results = [run_transaction(bootstrap, f"job-{index}") for index in range(TRANSACTION_COUNT)]
    errors = [result for result in results if result]
    if not errors:
        return None
    return f"{len(errors)} of {TRANSACTION_COUNT} transactions with a timeout of {TIMEOUT_S} s are aborted: {errors}"


run_scenario(find_violation, "--brokers-per-region", 1)
