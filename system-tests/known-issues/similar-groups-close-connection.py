"""DeleteGroups must answer 5,000 names that end in a base-36 counter. --control moves the counter to the front."""

import itertools
import string
import struct

from lib.acceptance import Cluster
from lib.kafka_wire import Connection, encode_array, encode_string
from lib.scenario import IS_CONTROL, run_scenario

GROUP_COUNT = 5_000


def find_violation(cluster: Cluster) -> str | None:
    digits = string.digits + string.ascii_lowercase
    counters = itertools.islice(itertools.product(digits, repeat=3), GROUP_COUNT)
    pattern = "{}-readers" if IS_CONTROL else "readers-{}"
    names = [encode_string(pattern.format("".join(counter))) for counter in counters]
    try:
        Connection(cluster.get_region("a")["bootstrap"]).send_request(42, 1, encode_array(names))
    except (ConnectionError, struct.error):
        return "the broker closed the connection instead of answering DeleteGroups"
    return None


run_scenario(find_violation, "--brokers-per-region", 1)
