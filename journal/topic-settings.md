# Accepting Kafka's topic settings

## Problem

A setting was either honoured or refused. MirrorMaker 2 copies a topic's settings, so its CreateTopics failed; with auto-creation, its producer then created the topic with 7 days' retention.

Apache Kafka 4.4 and MirrorMaker 2, four topics of 100 records, one of them 30 days old with `retention.ms=-1`; one run each:

| Target | Topics with the source's settings | Old records after 70 s |
| --- | --- | --- |
| `6a85a4c`, auto-creation on | 1 of 4: the one without any | 0 |
| Now, auto-creation off or on | 4 of 4 | 100 |

## Decisions

- `compression.type` is honoured, but the levels are only stored. Conversion runs on the event loop, and no consumer can tell the level.
- A `max.message.bytes` above 16 MiB is accepted, and a larger batch refused. Refusing the setting would stall a mirror whose records are all small.
- New settings need feature level 1: a broker of `6a85a4c` would ignore them, and its controller would refuse later changes to that topic.
- An auto-created topic gets `retention.ms=-1`. Accepting all settings is not enough, because the mirror's producer can win the race against its CreateTopics. Remembering refused creations would not survive a change of controller, and counting retention from the append would only postpone the loss. The price is disk, so the value is a setting.
