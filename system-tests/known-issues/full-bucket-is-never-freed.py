#!/usr/bin/python3 -B
"""Expired objects must leave a bucket that refuses writes because it has reached its quota.

Region a's bucket refuses each PUT while it holds more than one data object, and allows all else.
Its broker restarts, and DeleteRecords then expires the whole history. With --control the broker
does not restart while the bucket is full.
"""

import os
import time

from lib.acceptance import Cluster, require, wait_until
from lib.kafka_wire import Connection, encode_batch
from lib.s3_proxy import (
    Forwarder,
    Request,
    Response,
    create_error,
    insert_proxy,
    restart_brokers,
)
from lib.scenario import IS_CONTROL, run_scenario

MAX_OBJECT_COUNT = 1
DELETION_TIMEOUT_S = 160


def find_violation(cluster: Cluster) -> str | None:
    proxy = insert_proxy(cluster, "a")
    restart_brokers(cluster, "a")

    def enforce_quota(request: Request, forward_request: Forwarder) -> Response:
        if request.method == "PUT" and len(proxy.bucket.list_data_keys()) > MAX_OBJECT_COUNT:
            return create_error(403, "QuotaExceeded")
        return forward_request(request)

    proxy.interceptor = enforce_quota
    connection = Connection(cluster.get_region("b")["bootstrap"])
    connection.create_topic("history", 1, {"remote.storage.enable": "true", "segment.ms": 1000})
    for object_count in range(1, MAX_OBJECT_COUNT + 2):
        result = connection.produce_batch("history", encode_batch([os.urandom(1_000)]))
        require(result.error_code == 0, f"a write fails with error {result.error_code}")
        wait_until(lambda: len(proxy.bucket.list_data_keys()) == object_count, 60, "an upload")
    if not IS_CONTROL:
        restart_brokers(cluster, "a")

    low_watermark, error_code = connection.delete_records("history", -1)
    require(error_code == 0 and low_watermark == MAX_OBJECT_COUNT + 1, "DeleteRecords fails")
    start_time = time.time()
    while keys := proxy.bucket.list_data_keys():
        if time.time() - start_time > DELETION_TIMEOUT_S:
            print(cluster.run_command("status").stdout)
            return (
                f"{len(keys)} expired objects still fill the bucket of region a after"
                f" {DELETION_TIMEOUT_S} s; expected their deletion within 120 s"
            )
        time.sleep(2)
    print(f"the expired objects were deleted after {time.time() - start_time:.0f} s")
    return None


run_scenario(find_violation, "--brokers-per-region=1", "--object-storage")
