# Using several cores in one broker

**Problem.** One loop does all of a broker's work, and `triple` asks for 133,000 messages/s per broker. A profile at
50,000/s on a busy machine gave the loop 15 µs per message, where the target allows 7.5. It was flat: applying entries
20%, reading peers' batches 20%, Fetch 12%, Produce 7%, and peer sockets with TLS 9%.

## Sockets on their own threads

`kafka.network_threads` existed, but each response woke its thread. Those threads now poll once per
`transport.poll_interval_micros`. `transport.live_thread` moves the replication sockets, their TLS and frame checksums.
Three smaller changes came with them: the tail cache's batch limit grows with the heap (32,768 batches are 0.25 s at
this rate), small entry rings no longer shrink, and an unchanged producer slot is not stored again. **Their gains were
not measured separately.** Client TLS handshakes also left the loop; that is unmeasured.

`triple` at 133,000/s offered, light clients, peer TLS, one idle 32-core machine, data on tmpfs, alternating:

| | Acknowledged/s | Server cores | µs per message |
| --- | --- | --- | --- |
| One loop | 101,701; 94,799; 95,545 | 4.74; 4.57; 4.53 | 47; 48; 47 |
| Two network threads and the live thread | 113,531; 109,617; 107,711 | 6.69; 6.65; 6.44 | 59; 61; 60 |

Every run passed the checker, and every run was overloaded (p99 of 16 to 25 s). The threads buy 15% of rate for 27%
more CPU per message, so they stay off by default. The load generators' twelve threads were saturated too, so these
are lower bounds. Partitions sharded over several loops, and several processes per machine, are not built.

## Separate machines saturate their network first

Three 8-core brokers acknowledged 57,000 and 63,000/s of 80,000 offered, with the loop 47 and 48% busy.

- **Wrong guess: the Produce window.** Eight times the window gave 63,800/s of 133,000, and raised the time in the broker from 0.15
  to 0.96 s. Storage pressure then reached 1 on a disk that was 29% busy, which is unexplained.
- Plain TCP from each broker's machine to its two peers and its client machine carried 141, 167 and 436 MB/s. At a
  fan-out of 4 a broker sends about 2.2 MB/s per 1,000 messages/s, so the slowest allows 64,000/s. Its replication
  connections retransmitted 3 and 8% of their bytes.
