"""The history format: one event per line, in files named REGION.SOURCE.START_MS.history.

Times are epoch milliseconds. PARTITION is TOPIC-INDEX. A record's ID is its producer's id times
2**32 plus its sequence, or 0 if its checksum is wrong.

    producer PRODUCER_ID idempotent|retrying|no-retry
    sent PRODUCER_ID COUNT                             the producer has stopped sending
    ack ID SCHEDULED_MS END_MS PARTITION OFFSET KEY
    failure ID SCHEDULED_MS END_MS ERROR
    assign GROUP PARTITION TIME_MS
    seek GROUP PARTITION OFFSET TIME_MS
    delivery GROUP PARTITION OFFSET ID TIME_MS
    commit GROUP PARTITION OFFSET START_MS END_MS      an acknowledged OffsetCommit
    committed GROUP PARTITION OFFSET START_MS          an answer to OffsetFetch
    latest PARTITION OFFSET START_MS                   an answer to ListOffsets
    error OPERATION TIME_MS ERROR                      the client carried on
    fatal TIME_MS ERROR                                the client stopped
    range PARTITION START_OFFSET END_OFFSET TIME_MS    the final log
    stored PARTITION OFFSET ID
    bootstrap PRODUCER_ID|GROUP HOST:PORT START_MS END_MS
                                                       a Java client's TCP connect got no answer
    connect PRODUCER_ID|GROUP HOST:PORT TIME_MS        it dials a broker that Metadata names
    starved PRODUCER_ID PARTITION START_MS END_MS      librdkafka sent only other partitions
    address BROKER_REGION BROKER_ID HOST:PORT
    probe BROKER_REGION BROKER_ID START_MS 0|1         1 if the broker answered
    answer BROKER_ID END_MS                            its first answer after a failed probe
    late BROKER_ID START_MS                            it accepted that probe, which timed out
    peer NODE_ID START_MS                              its peer port accepted a connection
    added BROKER_REGION START_MS                       so did that of a broker that was added
    status TIME_MS UNDER_REPLICATED MISPLACED MOVES
    degraded BROKER_ID TIME_MS                         status showed it as degraded
    draining BROKER_ID TIME_MS                         status showed it as draining
    unrecovered TIME_MS                                not in sync long after the last fault
    forbidden TIME_MS ERROR|accepted                   a send that an ACL denies
    placement TIME_MS ID,ID,ID...                      the distinct sets of replicas
    elections BROKER_ID INCARNATION COUNT
    begin NAME NODE_ID START_MS                        a power loss can end this fault
    fault NAME NODE_ID START_MS END_MS
    exit NODE_ID TIME_MS                               a node's process ended
"""

import time
from pathlib import Path

TOPICS = ["keep", "expire", "compact"]
GROUPS = ["classic", "consumer", "librdkafka"]
PARTITION_COUNT = 30
RETENTION_MS = 120_000


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


class HistoryWriter:
    """Writes each line at once, so that killing the process loses no event."""

    def __init__(self, directory: Path, region: str, source: str, suffix: str = "history") -> None:
        path = directory / f"{region}.{source}.{get_time_ms()}.{suffix}"
        self._file = path.open("ab", buffering=0)

    def write_event(self, *fields: object) -> None:
        self._file.write((" ".join(map(str, fields)) + "\n").encode())
