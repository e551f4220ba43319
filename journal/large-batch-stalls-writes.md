# One large batch on a slow link stalls other topics

Script: `large-batch-stalls-writes`. Found by an independent model tester. **Open; no fix has been attempted, and the causes are read from the code.**

At 10 Mbit/s, a record of 15 MB was stored but not acknowledged within 60 s, and another topic's writes waited 39 to 66 s.

1. An entry is one message on the live channel, so every group of that peer waits for its transfer, here 12 s.
2. Raft's acknowledgements wait too, and a leader stops counting a follower after three silent timer periods.
3. `Forwarder` fails the proposal after 10 s while its bytes are still sent, and the client's retry sends them again.

A longer timeout removes only the third cause. The fix left to try is to send large entries and forwarded proposals in fragments that alternate with other groups' messages, keep each group's order, and count their progress as an answer. That is a new peer format.
