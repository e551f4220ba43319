"""Finds in an idempotent librdkafka producer's statistics the partitions that it passes over."""

from collections.abc import Iterator
from typing import Any

MAX_REQUESTS_IN_FLIGHT = 5

Statistics = dict[str, Any]


def list_starved_partitions(previous: Statistics, current: Statistics) -> Iterator[str]:
    """Lists those that had no message sent or in flight between two samples.

    Their broker must have responded in that time, and the connection must have no free slot.
    The statistics do not show whether messages were queued: `xmit_msgq_cnt` is always 0.
    """
    for name, broker in current["brokers"].items():
        earlier = previous["brokers"].get(name)
        request_count = broker["waitresp_cnt"] + broker["outbuf_cnt"]
        if (
            earlier is None
            or (earlier["state"], broker["state"]) != ("UP", "UP")
            or earlier["connects"] != broker["connects"]
            or earlier["rx"] == broker["rx"]
            or request_count < MAX_REQUESTS_IN_FLIGHT
        ):
            continue
        for partition in broker["toppars"].keys() & earlier["toppars"].keys():
            topic, index = partition.rsplit("-", 1)
            before, after = (
                sample["topics"][topic]["partitions"][index] for sample in (previous, current)
            )
            if not before["msgs_inflight"] and before["txmsgs"] == after["txmsgs"]:
                yield partition
