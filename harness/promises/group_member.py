"""Runs a region's librdkafka group member until its standard input ends.

It has its own process, because only a librdkafka from 2.1 takes over before the session timeout.
The first line of the input is its configuration, in JSON.
"""

import json
import sys
from pathlib import Path

from confluent_kafka import libversion
from history import HistoryWriter, get_time_ms
from record import Clients

MIN_VERSION = 0x02010000


def main() -> None:
    directory, region = sys.argv[1:]
    history = HistoryWriter(Path(directory), region, "librdkafka")
    version_name, version = libversion()
    if version < MIN_VERSION:
        history.write_event("fatal", get_time_ms(), f"librdkafka_{version_name}_is_before_2.1")
    Clients(json.loads(sys.stdin.readline()), history).start_group_member()
    sys.stdin.read()


if __name__ == "__main__":
    main()
