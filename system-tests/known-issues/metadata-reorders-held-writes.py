"""A producer without idempotence must keep its order in an isolation that is below its timeout.

Clients authenticate. Each librdkafka producer sends a Metadata request, as its periodic refresh
does, while its broker has no lease. --control omits that request.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Producer

from lib.acceptance import Cluster, require
from lib.scenario import IS_CONTROL, run_scenario
from lib.security import PASSWORD, enable_scram

PRODUCER_COUNT = 24
RECORD_COUNT = 600
SECURITY_SETTINGS = {
    "security.protocol": "SASL_PLAINTEXT",
    "sasl.mechanism": "SCRAM-SHA-512",
    "sasl.username": "root",
    "sasl.password": PASSWORD,
}


def flush_producers(producers: list[Producer]) -> None:
    for producer in producers:
        require(producer.flush(60) == 0, "a producer has unacknowledged records after 60 s")


def read_partitions(cluster: Cluster) -> list[list[int]]:
    options = [part for item in SECURITY_SETTINGS.items() for part in ("-X", "=".join(item))]
    result = cluster.run_kcat("b", "-C", "-t", "orders", "-e", "-q", "-f", "%p %s\\n", *options)
    logs: list[list[int]] = [[] for _ in range(PRODUCER_COUNT)]
    for line in result.stdout.splitlines():
        partition, index = map(int, line.split())
        logs[partition].append(index)
    return logs


def find_violation(cluster: Cluster) -> str | None:
    enable_scram(cluster)
    cluster.run_command("topic", "create", "orders", "--partitions", PRODUCER_COUNT)
    client_errors: list[object] = []
    config = {
        "bootstrap.servers": cluster.get_region("a")["bootstrap"],
        "error_cb": client_errors.append,
        **SECURITY_SETTINGS,
    }
    producers = [Producer(config) for _ in range(PRODUCER_COUNT)]
    for partition, producer in enumerate(producers):
        producer.produce("orders", "0", partition=partition)
    flush_producers(producers)
    cluster.run_command("local", "isolate", "a")
    time.sleep(6)  # The read lease lasts 5 s.
    start_s = time.time()
    with ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        for producer in [] if IS_CONTROL else producers:
            executor.submit(producer.list_topics, "orders", 30)
        time.sleep(0.5)
        for index in range(1, RECORD_COUNT):
            for partition, producer in enumerate(producers):
                producer.produce("orders", str(index), partition=partition)
            time.sleep(0.002)
        cluster.run_command("local", "heal")
        flush_producers(producers)
    duration_s = time.time() - start_s
    require(duration_s < 25, f"the writes took {duration_s:.0f} s, near request.timeout.ms")
    require(not client_errors, f"a connection has failed: {client_errors}")
    logs = read_partitions(cluster)
    require(all(len(set(log)) == RECORD_COUNT for log in logs), "some records were not read")
    wrong_logs = [log for log in logs if log != list(range(RECORD_COUNT))]
    if not wrong_logs:
        return None
    return f"{len(wrong_logs)} of {PRODUCER_COUNT} producers are out of order: {wrong_logs[0][:12]}"


run_scenario(find_violation, "--brokers-per-region", 1)
