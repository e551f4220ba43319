# Answers from a broker's local state

**Problem.** A broker answers from its own replica and its own copy of the metadata, and both can be
arbitrarily old. DeleteAcls through a returning region matched no ACL, reported success and left the
grant. Every handler was checked for the same mistake.

| Handler | What old state did | Now |
| --- | --- | --- |
| DeleteAcls | Success, with the grant left | `MetadataBarrier` |
| AlterUserScramCredentials, DeleteTopics, AlterConfigs | "Not found" for something that exists | The same |
| IncrementalAlterConfigs with APPEND | Brought back a removed `cleanup.policy` | The same |
| DeleteRecords | Deleted from a topic that had become compacted | The same |
| ListPartitionReassignments, DescribeAcls, DescribeUserScramCredentials | Showed a move as finished, or a grant as absent | The same |
| The other controller requests | Accepted an administrator whose ACL had been revoked | The same |
| DescribeConfigs | Old values | The barrier for 1 s, then the local copy: Connect and Streams call it when they start |
| OffsetCommit, OffsetFetch | The old id of a recreated topic overwrote or hid the new topic's offset | The coordinator compares ids, and answers retriably |
| Fetch | A partition that did not fit kept its previous high watermark | Read when the response is built |
| Metadata's ISR | The broker's own sessions | The controller's reports |
| Produce, Fetch and group authorization; SASL | Last known ACLs and users | Unchanged: these must work without controllers |

**The barrier.** Sending the ACL filter to the controller would have fixed one API, with a new command.
A read barrier fixes all of them for one round trip per admin request, and the controller already had
one for drains, so it also works beside the previous release.

**High watermarks.** librdkafka takes "high watermark equals my offset" as the end. The old code raised a
lagging replica's end to the consumer's offset, which is exactly that signal. It now sends -1. A first
draft trusted a forwarded partition's value while a long poll was outstanding, but the poll may have
started a microsecond ago, so only a read that finished during the request counts.

**The ISR** travels in the response to the metadata long poll, as the online nodes and the lagging groups
of each. A dead region therefore adds no bytes. Putting it in the metadata log would cost an fsync on
every broker for every change.
