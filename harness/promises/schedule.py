"""Draws a fault schedule. Every machine draws the same one from the seed, and applies its part."""

import itertools
import random
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from topology import REGIONS, Node, Topology

NETWORK_FAULTS = ["isolate", "drop-inbound", "drop-outbound", "cut-link", "cut-link-one-way"]
# The node id of a rolling restart's permit request.
ALL_NODES = 0
DISK_LOSSES = ["wipe", "restore", "corrupt", "replace-disk"]
DISK_FAULTS = ["slow-disk", "stall-disk", "fill-disk", "fail-fsync", "fail-write"]
PROCESS_FAULTS = ["kill", "terminate", "pause", "pause-controllers", "kill-supervisor"]
EPISODE_FAULTS = [
    *NETWORK_FAULTS,
    *DISK_LOSSES,
    *DISK_FAULTS,
    *PROCESS_FAULTS,
    *["isolate", "isolate", "pause", "gated-restart", "gated-restart", "hung-restart"],
]
SINGLE_NODE_FAULTS = {
    "replace-disk",
    "gated-restart",
    "hung-restart",
    "kill-supervisor",
    "jump-clock",
    "move",
    "temporary-broker",
}
# These overlap the episodes.
MEAN_INTERVALS_S = {"jump-clock": 30, "move": 6, "rolling-restart": 450, "temporary-broker": 400}
DURATIONS_S = [0.4, 0.7, 2, 5, 12, 20, 20, 25, 25, 30]
SAME_REGION_PROBABILITY = 0.75
SNAPSHOT_AGE_S = 30
# Long enough to get a permit as a hung node, and short enough to resume during the episode.
HANG_DURATION_S = 10
# A disk that is only a little slow needs time to build a backlog.
LONG_SLOW_DISK_DELAYS_MS = [20, 50, 100, 200, 300, 450]
LONG_SLOW_DISK_DURATION_S = 60
LONG_SLOW_DISK_INTERVAL_S = 500
SLOW_DISK_SWEEP_INTERVAL_S = 80
# Start, fault, duration and index of the region.
SHORT_SCHEDULE = [
    # Two regions ask at once.
    (0, "gated-restart", 1, 0),
    (0, "gated-restart", 1, 1),
    # Longer than the 15 s of promise 3.
    (30, "isolate", 20, 2),
    # This request waits until check_promises.py cuts the power, which ends its requester.
    (40, "gated-restart", 1, 0),
    (80, "kill", 1, 2),
    (82, "gated-restart", 1, 1),
]


class ScheduledFault(NamedTuple):
    start_s: float
    name: str
    duration_s: float
    region: str
    nodes: list[Node]
    # For the choices that are left to the machine that applies the fault.
    seed: int
    # A slow disk's delay per write; with 0, the machine draws it.
    delay_ms: int = 0

    def list_cut_directions(self) -> list[tuple[str, str]]:
        """Returns the (source, destination) regions whose packets a network fault drops."""
        others = [region for region in REGIONS if region != self.region]
        if self.name.startswith("cut-link"):
            others = [others[self.seed % len(others)]]
        inbound = [(other, self.region) for other in others]
        outbound = [(self.region, other) for other in others]
        one_way = {"drop-inbound": inbound, "drop-outbound": outbound, "cut-link-one-way": outbound}
        return one_way.get(self.name, inbound + outbound)


class ScheduleGenerator:
    def __init__(self, topology: Topology, seed: int) -> None:
        self._topology = topology
        self._random = random.Random(seed)
        self._names = self._shuffle_names()

    def draw_schedule(self, duration_s: float) -> list[ScheduledFault]:
        faults = [
            fault
            for start_s in self._draw_times(40, duration_s)
            for fault in self._draw_episode(start_s)
        ]
        for name, interval_s in MEAN_INTERVALS_S.items():
            for start_s in self._draw_times(interval_s, duration_s):
                faults.append(self._draw_fault(start_s, name, self._random.choice(REGIONS)))
        faults += self._draw_long_slow_disks(
            self._draw_times(LONG_SLOW_DISK_INTERVAL_S, duration_s)
        )
        return sorted(fault for fault in faults if 0 <= fault.start_s < duration_s)

    def draw_slow_disk_sweep(self, duration_s: float) -> list[ScheduledFault]:
        return self._draw_long_slow_disks(range(0, int(duration_s), SLOW_DISK_SWEEP_INTERVAL_S))

    def draw_short_schedule(self, duration_s: float) -> list[ScheduledFault]:
        """Applies SHORT_SCHEDULE; the seed chooses only the regions and their brokers."""
        regions = self._random.sample(REGIONS, len(REGIONS))
        brokers = [
            self._random.choice(self._topology.list_nodes(region, "broker")) for region in regions
        ]
        return [
            ScheduledFault(start_s, name, length_s, regions[index], [brokers[index]], start_s)
            for start_s, name, length_s, index in SHORT_SCHEDULE
            if start_s < duration_s
        ]

    def _draw_long_slow_disks(self, start_times_s: Iterable[float]) -> list[ScheduledFault]:
        """Applies each delay once to one broker and once to a region, before it repeats any."""
        cases = list(itertools.product(LONG_SLOW_DISK_DELAYS_MS, [False, True]))
        self._random.shuffle(cases)
        faults = []
        for start_s, (delay_ms, is_regional) in zip(start_times_s, itertools.cycle(cases)):
            region = self._random.choice(REGIONS)
            broker = self._random.choice(self._topology.list_nodes(region, "broker"))
            nodes = self._topology.list_nodes(region) if is_regional else [broker]
            fault = ScheduledFault(
                start_s, "slow-disk", LONG_SLOW_DISK_DURATION_S, region, nodes, 0
            )
            faults.append(fault._replace(delay_ms=delay_ms))
        return faults

    def _shuffle_names(self) -> Iterator[str]:
        """Draws without replacement, so that a run of ten minutes has every kind of fault."""
        while True:
            yield from self._random.sample(EPISODE_FAULTS, len(EPISODE_FAULTS))

    def _draw_times(self, mean_interval_s: float, duration_s: float) -> Iterator[float]:
        time_s = self._random.uniform(0, 0.25) * mean_interval_s
        while time_s < duration_s:
            yield time_s
            time_s += self._random.uniform(0.75, 1.25) * mean_interval_s

    def _draw_episode(self, episode_start_s: float) -> Iterator[ScheduledFault]:
        """Draws up to three overlapping faults. Only one region loses disks in an episode."""
        main_region = self._random.choice(REGIONS)
        for _ in range(self._random.randint(1, 3)):
            name = next(self._names)
            region, start_s = main_region, episode_start_s + self._random.uniform(0, 5)
            if name in ("gated-restart", "hung-restart"):
                # The gate must refuse while the episode's other faults last.
                region, start_s = self._draw_other_region(main_region), start_s + 5
            elif name not in DISK_LOSSES and self._random.random() > SAME_REGION_PROBABILITY:
                region = self._draw_other_region(main_region)
            fault = self._draw_fault(start_s, name, region)
            if name == "restore":
                yield fault._replace(name="snapshot", start_s=start_s - SNAPSHOT_AGE_S)
            elif name == "hung-restart":
                yield fault._replace(name="pause", start_s=start_s - 4, duration_s=HANG_DURATION_S)
                fault = fault._replace(name="gated-restart")
            yield fault

    def _draw_other_region(self, region: str) -> str:
        return self._random.choice([other for other in REGIONS if other != region])

    def _draw_fault(self, start_s: float, name: str, region: str) -> ScheduledFault:
        nodes = self._topology.list_nodes(region)
        if name == "pause-controllers":
            nodes = self._topology.list_nodes(role="controller")
        elif name == "rolling-restart":
            nodes = nodes[:1] if self._topology.is_supervised else self._topology.nodes
        elif name in SINGLE_NODE_FAULTS or self._random.random() < 0.6:
            nodes = [self._random.choice(nodes)]
        duration_s = self._random.choice(DURATIONS_S)
        seed = self._random.getrandbits(32)
        return ScheduledFault(start_s, name, duration_s, region, nodes, seed)


SCHEDULES = {
    "random": ScheduleGenerator.draw_schedule,
    "short": ScheduleGenerator.draw_short_schedule,
    "slow-disks": ScheduleGenerator.draw_slow_disk_sweep,
}
