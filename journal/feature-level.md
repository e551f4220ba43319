# The feature level

## Problem

Release 0.1.0 negotiates nothing. It ends a session on an unknown message, stops on an unknown
command, and drops unknown metadata fields. Regions upgrade on their own schedules, so the next
release has to behave like 0.1.0 until nobody runs that any more.

## Where the level lives

In the metadata's `settings` map, the only part of the image that 0.1.0 copies without understanding
it. A new field of `Delta` would vanish from any snapshot that an old controller takes.

## Raising it

**First design: one commit.** The leader checks the reports and commits level 1. Each node then raises
its format version, and a node that starts on format 2 assumes level 1. That was the first interface. On
paper it fails when a rollback races with the command:

1. Node X reports support, and is stopped to go back to 0.1.0.
2. The level commits, and the peers refuse X. A whole region that rolls back is now an outage.
3. Worse, X can accept level-1 entries from a leader before its own metadata arrives. Its directory still
   says format 1, so 0.1.0 opens it and applies entries that it does not understand.

**Chosen: two commits.** The first sets a target level, on which nodes raise their format version and
report that. The second raises the level once all have. A node that rolls back in between stays a full
member at level 0, and the command names it. No node that took part can hold a level-1 entry in a
directory that 0.1.0 opens. The cost is one more report interval: the command takes 2.8 s in
`UpgradeTest`, JVM start included. Format 2 no longer implies level 1, so nodes take the level from the
metadata alone.

An open permit also blocks the first commit, because it is the usual sign of a rollback in progress.

**Not built: the level in the handshake.** A node with an empty disk would learn it one round trip
earlier. It opens no partition before it has metadata, so nothing needs that.

**What remains.** An empty or restored disk that joins after finalizing has format 1 until its metadata
arrives. If it crashes in that window and 0.1.0 is started on it, that process can open the directory, but
no peer at level 1 accepts it.

## Status while releases are mixed

A rolling restart moves the controller leadership away from the upgraded region, so the leader usually
runs 0.1.0 just when an operator wants to see the releases. Reports go to all three controllers, so
`GET /v1/upgrade` is answered locally, and the CLI asks any controller that knows the path.

## Tests

`FeatureLevelTest` simulates the protocol, races included, with today's code reporting the old release.
That cannot find a format that 0.1.0 misreads, so `UpgradeTest` runs the real 0.1.0. A graceful restart
checkpoints, which would hide the WAL format; the test therefore also switches releases after SIGKILL,
and wipes disks so that each release installs the other's snapshots. It took 229 to 290 s on a busy
32-core machine.

Its load is too light for WAL rollover and large catch-ups, so one manual run used `bench` at 3,000
messages/s on 120 partitions and two brokers per region: a rolling upgrade of region a, a 25 s cut of an old
region and a 20 s cut of the new one, region b killed into the new release and back, the other upgrades,
finalizing, and a last kill. All 824,778 acknowledged messages were checked, and no send failed. The longest
wait in a surviving region was 676 ms, on a machine that was 67% busy.

## Level 2, and dropping older peers

0.2.0 and 0.2.1 report the same level, so a peer counts as older if its hello lacks controller hashes. That needs no new field.

A leader of 0.2.1 calls level 1 finalized and answers `upgrade finalize` with success, so the command line also compares the level and the releases.
At level 0 that leader raises the level to 1, so nodes raise their format only to that level's version, and can still roll back (`LevelZeroUpgradeTest`).
