# One large batch on a slow link stalled other topics

Script: `large-batch-stalls-writes`. Found by an independent model tester. It took two fixes.

- **Showed as:** at 10 Mbit/s, a record of 15 MB was stored but not acknowledged within 60 s, and another topic's writes waited 39 to 66 s.
- **Causes:** an entry was one message on the live channel, so every group of that peer waited for it, here 12 s. A leader stops counting a follower after three silent timer periods. `Forwarder` failed the proposal after 10 s while its bytes were still sent, and the client's retry sent them again.
- **Fix:** `FragmentSender` splits appends and forwarded proposals of 2 MiB or more into acknowledged fragments. Later messages of the same group queue behind them, and all others pass. Raft and `Forwarder` do not count the time of a transfer, because a stalled one ends its session. The hello negotiates it, in optional fields.
- **Test:** `LargeCommandTest`.
- **Cost:** the window starts at 32 KiB. With the fourth window, on a local cluster with unlimited links, the first batch of 15 MB took 0.7 to 0.8 s, and later ones 0.3 to 0.5 s; the earlier code was not timed. Each fragment of 8 KiB has an acknowledgement.
- **After that fix:** with the final window, on cores that other tests shared, the script's batch timed out while other topics waited at most 1 s. That run was not traced, and two runs on less busy cores passed. In simulation, a window that is slightly too large makes node health move the leader, and a probe that a busy process delays would enlarge it. A gateway does not see transfers between other brokers, so its batch can still time out behind one, and is retried.

The window took five attempts, in simulation at 10 Mbit/s. Other groups' writes stayed under 0.4 s in all.

| Window | Result |
| --- | --- |
| 128 KiB plus the bytes of two round trips and 50 ms | Node health took the queue for a slow link, and moved the leader after 0.7 s. Each new leader started again, so the batch failed. |
| The bytes of a round trip plus 30 ms, at least 64 KiB | The same after 10 s, for late probes: their limit is 30 ms. |
| Plus 10 ms, with the round trip measured on the fragments | The measurement included the window's own queue, so the window kept growing. |
| Plus 10 ms, with the session's lowest round trip, at least 32 KiB | No judgement and no election. The batch takes 21.5 s, because the simulated link delivers a window as one segment. Others wait at most 60 ms, and the script passed once. But an independent model tester raised the round trip by 20 ms, after which the window never grew, even on unlimited links. |
| Plus 10 ms, with the round trip of a small fragment that travels alone every 500 ms | Chosen. The batch takes 22.3 s. On real processes and unlimited links, 8 MB take 0.5 to 1.3 s after that rise, and 0.8 to 1.9 s with 30 ms of jitter. |

Rejected: the snapshots' chunks on the bulk channel. They can overtake the group's earlier messages, and their window starts again at 4 KiB for each message.

## A change of leader multiplied the transfers

In simulation, a leader that was slow for 2 s during the transfer kept a batch unacknowledged for 90 s. There were four causes.

| Cause | Fix |
| --- | --- |
| Each attempt to return the leadership made the gateway resend, and the leader appended every copy: up to 37. | A large command that the unapplied entries will apply is not appended again. |
| New messages queued behind the deposed leader's append, or behind a proposal to it. | A later term or attempt drops them. From level 3 it also interrupts a transfer, except that of a proposal to the same leader. |
| The leadership returned just before a proposal had arrived. | It waits while the group sends or receives a large message. An impaired or draining leader does not wait. |
| The leader sent a resent command back to its gateway. | A large one gets a reference, whose miss costs a round trip. |

Simulated seconds until the acknowledgement, with retries, for gateways 1, 2 and 3 and two seeds. Without a fault it takes 22 to 27 s. The runs ended at 90 s.

| Slow for 2 s | Before | After |
| --- | --- | --- |
| The first leader, once | 90, 90; 89, 90; 28, 28 | 30, 31; 40, 41; 40, 41 |
| The first leader, every 20 s | 74, 72; 40, 41; 67, 62 | 31, 32; 40, 41; 40, 41 |
| Another node every 5 s | 90, 88; 24, 56; 90, 61 | 51, 27; 24, 41; 43, 43 |

**Test.** `LargeCommandTest.changeOfLeaderCostsOneMoreTransfer`.

**Cost.** A leader that lacks the batch still needs all of it, so each forced change costs one transfer. Gateway 3 lost the luck of a stale proposal that reached the returning leader.

**Script.** It passed once after this fix, on saturated cores. It had failed only intermittently.
