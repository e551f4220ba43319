#!/usr/bin/env python3
"""Appends the metrics of Stretchlog nodes to a file, one JSON object per scrape, until killed."""

import argparse
import contextlib
import http.client
import json
import re
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import TextIO

# A node reuses its metrics for 0.5 s.
SCRAPE_INTERVAL_S = 0.52
SCRAPE_TIMEOUT_S = 5
SAMPLE_PATTERN = re.compile(r"^(?:stretchlog_)?(\w+)(?<!_bucket)(\{.*\})? (\S+)$", re.MULTILINE)
TO_REGION_PATTERN = re.compile(r'\bto_region="([^"]*)"')
REGION_PATTERN = re.compile(r'\bregion="([^"]*)"')


def scrape_metrics(address: str) -> dict[str, object]:
    """Returns each metric's sum over its labels, and as NAME:REGION that of each link."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=SCRAPE_TIMEOUT_S)) as node:
        node.request("GET", "/metrics")
        text = node.getresponse().read().decode()
    values: dict[str, float] = defaultdict(float)
    for name, labels, value in SAMPLE_PATTERN.findall(text):
        values[name] += float(value)
        if to_region := TO_REGION_PATTERN.search(labels):
            values[f"{name}:{to_region[1]}"] += float(value)
    region = REGION_PATTERN.search(text)
    if not region:
        raise http.client.HTTPException(f"the response of {address} has no region label")
    return {"address": address, "region": region[1], "epoch_s": time.time(), "values": values}


def record_metrics(address: str, output: TextIO, lock: threading.Lock) -> None:
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            line = json.dumps(scrape_metrics(address))
            with lock:
                print(line, file=output, flush=True)
        time.sleep(SCRAPE_INTERVAL_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="named metrics-*.jsonl for catch_up.py")
    parser.add_argument("addresses", nargs="+", metavar="HOST:HTTP_PORT")
    options = parser.parse_args()
    lock = threading.Lock()
    with options.output.open("a") as output:
        for address in options.addresses:
            arguments = (address, output, lock)
            threading.Thread(target=record_metrics, args=arguments, daemon=True).start()
        threading.Event().wait()


if __name__ == "__main__":
    main()
