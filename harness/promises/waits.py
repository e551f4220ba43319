"""Summarizes all waits over the limit: one line for each episode, client, region and verdict."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from events import Fault, Wait

# These overlap nearly every episode.
BACKGROUND_FAULTS = {"move", "jump-clock", "permit-request"}


def group_episodes(waits: Iterable[Wait]) -> list[list[Wait]]:
    """An episode lasts for as long as any of its waits does."""
    episodes: list[list[Wait]] = []
    end_ms = -1
    for wait in sorted(waits):
        if wait.start_ms > end_ms:
            episodes.append([])
        episodes[-1].append(wait)
        end_ms = max(end_ms, wait.end_ms)
    return episodes


def format_range(times_ms: list[int], origin_ms: int) -> str:
    return f"{(min(times_ms) - origin_ms) / 1000:.1f} to {(max(times_ms) - origin_ms) / 1000:.1f} s"


def format_episodes(waits: Iterable[Wait], faults: list[Fault]) -> Iterator[str]:
    """Times in seconds are relative to the episode's start."""
    for episode in group_episodes(waits):
        start_ms, end_ms = episode[0].start_ms, max(wait.end_ms for wait in episode)
        yield f"Episode of waits from {start_ms} to {end_ms}:"
        for fault in sorted(faults, key=lambda fault: fault.start_ms):
            overlaps = fault.start_ms <= end_ms and fault.end_ms >= start_ms
            if overlaps and fault.name not in BACKGROUND_FAULTS:
                node = f", node {fault.node_id}" if fault.node_id else ""
                times = format_range([fault.start_ms, fault.end_ms], start_ms)
                yield f"  fault {fault.name}, region {fault.region}{node}: {times}"
        groups: dict[str, list[Wait]] = defaultdict(list)
        for wait in episode:
            groups[f"{wait.issue or 'VIOLATION'} {wait.name}, {wait.client}"].append(wait)
        for title, group in sorted(groups.items()):
            yield (
                f"  {title}: {len(group)} waits of up to {max(wait.wait_ms for wait in group)} ms,"
                f" started {format_range([wait.start_ms for wait in group], start_ms)},"
                f" ended {format_range([wait.end_ms for wait in group], start_ms)}"
            )
