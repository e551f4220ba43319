# A broker that paused before its exit keeps its pins

Script: `exit-after-pause-keeps-pin`. An independent model tester's history check found it. **Open.**

- **Symptom:** after a silence of 0.5 to 2 s and a kill, a default librdkafka producer wrote again 8 s after the kill, in two runs of two. Without the silence it took 1.3 to 1.9 s. Nothing was lost.
- **Cause, by reading:** `PeerPinExchange` takes only the close of a live session for an exit. Once the session has timed out, the pins last until their lease of 10 s ends.
- **Not tried:** taking a refused connection to the peer port for the exit. A firewall that rejects packets looks the same, and an early release of the pins duplicates records.
