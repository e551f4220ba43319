# Kafka's admin tools and the region-local view

## Problem

Metadata lists only the client's region, but replica lists name all three. So:

- The first replica was the preferred Raft leader, and the leader is the gateway. Tools showed two thirds of a healthy cluster's leaders as not preferred.
- `kafka-reassign-partitions` checks every id against DescribeCluster, and every legal plan has two remote ids.
- The Java admin client sends a broker's config requests only to that broker, and waits 60 s for Metadata to list it. The server gets no request that it could refuse.

## Options

These were compared by reading the tools' bytecode; only the last was built.

| Option | Result |
| --- | --- |
| List remote brokers with their addresses | Clients would connect across the WAN, and wait on a dark region. |
| List them at local addresses for every client | Producers would open up to three times the connections, and `kafka-log-dirs` would show one disk under three ids. |
| Show only the local replica | Tools would report a replication factor of 1, and no under-replication. |
| List them at local addresses for admin clients only | Chosen. |

An admin client's Metadata request equals a new producer's, so the client id has to tell them apart. Only DescribeLogDirs depends on which broker answers without naming it.

The first attempt gave aliases to every admin client from 4.4, expecting it to name the broker in ApiVersions as producers do. It does not, and the test of local log directories failed. Now only a client that polls Metadata, and so waits for an id, gets aliases. DescribeLogDirs fails on the connections that it opens afterwards: a needless error is better than another broker's sizes.

`kafka-configs --describe` without `--all` checks the id against [DescribeCluster](bugs/k12-remote-broker-does-not-exist.md). Serving ListConfigResources did not help, and was removed.

The region's replica now comes first, so "not preferred" means that a substitute gateway serves the partition. That has two consequences. `--verify` compares lists in order, so the reassignment tool keeps the Raft order. A program that edits the list from Metadata would have moved every Raft leader to its own region for good, so such a list keeps the preferred region.
