"""A planned restart must fail no send of kafka-python with its default retries=0. --control restarts nothing."""

import threading
import time

from kafka import KafkaProducer

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 6)
    cluster.wait_until_in_sync(60)
    producer = KafkaProducer(bootstrap_servers=cluster.get_region("a")["bootstrap"])
    producer.send("events", b"first").get(60)
    restart = threading.Thread(
        target=lambda: time.sleep(15) if IS_CONTROL else cluster.run_command("broker", "restart", 1)
    )
    restart.start()
    futures = []
    while restart.is_alive():
        futures.append(producer.send("events", b"x", partition=len(futures) % 6))
        time.sleep(0.02)
    producer.close(60)
    errors = [future.exception for future in futures if not future.succeeded()]
    return (
        f"{len(errors)} of {len(futures)} sends failed, the first with {errors[0]!r}"
        if errors
        else None
    )


run_scenario(find_violation)
