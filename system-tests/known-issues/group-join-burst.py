"""When 6,000 groups join at once, every member must be assigned, and none be evicted or disconnected.

Each group has one member in each region, with a connection of its own. With --control, 60 groups join.
"""

import asyncio
import time
from collections import Counter

from lib.acceptance import start_cluster
from lib.kafka_wire import (
    Connection,
    Response,
    encode_array,
    encode_bytes,
    encode_string,
    pack_fields,
)
from lib.scenario import run_main

JOIN_PERIOD_S, STABLE_S, TIMEOUT_S, HEARTBEAT_INTERVAL_S, RETRY_BACKOFF_S = 10, 10, 120, 3, 0.5
UNKNOWN_MEMBER_ID, REBALANCE_ERRORS = 25, (22, 27)
SUBSCRIPTION = pack_fields("h", 0) + encode_array([encode_string("events")]) + encode_bytes(b"")
# The header's tagged fields, and the name and version of a library whose members can be evicted.
API_VERSIONS_BODY = b"\0\x12apache-kafka-java\x064.1.0\0"


class Member:
    def __init__(self, group: str, bootstrap: str, counts: Counter[str]) -> None:
        self._group = encode_string(group)
        self._address = bootstrap.split(",")[0]
        self._counts = counts
        self._member_id = ""
        self.is_assigned = False

    async def run_session(self, start_delay_s: float) -> None:
        await asyncio.sleep(start_delay_s)
        while True:
            try:
                await self._connect()
                response = await self._send_request(10, 0, self._group)
                if response.read_fields("hi")[0] == 0:
                    self._address = f"{response.read_string()}:{response.read_fields('i')}"
                    self._writer.close()
                    await self._connect()
                    await self._stay_in_group()
                self._writer.close()
            except (OSError, asyncio.IncompleteReadError):
                self._counts["disconnections"] += 1
            await asyncio.sleep(RETRY_BACKOFF_S)

    async def _connect(self) -> None:
        host, port = self._address.rsplit(":", 1)
        self._reader, self._writer = await asyncio.open_connection(host, int(port))
        await self._send_request(18, 3, API_VERSIONS_BODY)

    async def _send_request(self, api_key: int, version: int, body: bytes) -> Response:
        header = pack_fields("hhi", api_key, version, 0) + encode_string("member")
        self._writer.write(encode_bytes(header + body))
        size = int.from_bytes(await self._reader.readexactly(4), "big")
        return Response((await self._reader.readexactly(size))[4:])

    async def _stay_in_group(self) -> None:
        """Returns after an error that is no rebalance."""
        while (error_code := await self._run_generation()) in REBALANCE_ERRORS:
            self.is_assigned = False
        self.is_assigned = False
        if error_code == UNKNOWN_MEMBER_ID:
            self._counts["evictions"] += 1
            self._member_id = ""

    async def _run_generation(self) -> int:
        """Joins, syncs and sends heartbeats, and returns the first error code."""
        response = await self._send_request(
            11,
            3,
            self._group
            + pack_fields("ii", 45_000, 300_000)
            + encode_string(self._member_id)
            + encode_string("consumer")
            + encode_array([encode_string("range") + encode_bytes(SUBSCRIPTION)]),
        )
        error_code: int
        error_code, generation = response.read_fields("4xhi")
        if error_code:
            return error_code
        self._member_id = [response.read_string() for _ in range(3)][2]
        member = self._group + pack_fields("i", generation) + encode_string(self._member_id)
        response = await self._send_request(14, 2, member + encode_array([]))
        while not (error_code := response.read_fields("4xh")):
            self.is_assigned = True
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            response = await self._send_request(12, 2, member)
        return error_code


async def run_members(bootstraps: list[str], group_count: int) -> tuple[bool, str]:
    counts: Counter[str] = Counter()
    members = [
        Member(f"group-{index}", bootstrap, counts)
        for index in range(group_count)
        for bootstrap in bootstraps
    ]
    tasks = [
        asyncio.create_task(member.run_session(JOIN_PERIOD_S * index / len(members)))
        for index, member in enumerate(members)
    ]
    start_s = time.monotonic()
    unassigned_s = 0.0
    while (elapsed_s := time.monotonic() - start_s) < min(unassigned_s + STABLE_S, TIMEOUT_S):
        if not all(member.is_assigned for member in members):
            unassigned_s = elapsed_s
        await asyncio.sleep(0.5)
    for task in filter(asyncio.Task.done, tasks):
        task.result()
    assigned_count = sum(member.is_assigned for member in members)
    return (
        assigned_count == len(members) and not counts.total(),
        f"{assigned_count} of {len(members)} members were assigned, the last after"
        f" {unassigned_s:.0f} s, with {counts['evictions']} evictions and"
        f" {counts['disconnections']} disconnections",
    )


def run_case(is_control: bool) -> tuple[bool, str]:
    with start_cluster("--brokers-per-region", 1, "--jvm-option=-Xmx1536m") as cluster:
        bootstraps = [cluster.get_region(region)["bootstrap"] for region in "abc"]
        Connection(bootstraps[0]).create_topic("events", 3)
        return asyncio.run(run_members(bootstraps, 60 if is_control else 6_000))


run_main(run_case)
