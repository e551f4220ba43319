# A permit whose requester died blocks the other regions

The controller receives the same messages from a requester that has died as from one that is paused. So any expiry also ends the permit of a live requester, and is safe only if what that requester may still do is harmless.

## Unconfirmed grants expire, from feature level 2

Such a requester may confirm, which now fails, or send SIGTERM. Up to 0.2.1 we judged this unfixable, because a process had to obey SIGTERM without a permit. That premise was a choice (`every-sigterm-passes-the-gate.md`). A late signal now requests a new permit, so the lease runs until the confirmation, and a dead node's withdrawal needs no acknowledgement.

Three cases needed more than the timer:

| Case | Rule |
| --- | --- |
| A grant that replaces a confirmed permit would end that permit's protection by expiring | `replacesConfirmed` in the log; it never expires |
| A second requester repeats its request while it waits, and so renewed the abandoned grant for ever | Only a request with the same reason renews |
| Expiry of a rolling restart's grant would skip the node | The region's requests queue again. While its supervisor is down, they drain anew every 30 s. |

Tests: `GrantExpiryTest`, and the script `k20-abandoned-grant-blocks-regions`. That script used `permit acquire`, which confirms; that form is now `abandoned-confirmation-blocks-regions`.

## Confirmed permits cannot expire

A successful confirmation entitles its requester to send SIGKILL, cut the power or erase the disk. The process sees none of these in advance.

Take two runs that are equal until the confirmation's response. In the first, the requester dies. In the second, it pauses for T and then kills the node. No node can tell them apart before T, for any T. If the controller grants and confirms another region's permit at time t in the first run, it does so in the second with T > t, and two regions are down under permits. So it must wait in both.

The default is to wait. `permit revoke --no-pending-stop` supplies the missing fact.

Not chosen: letting `permit acquire` return an unconfirmed grant. It would expire, but scripts that follow it with SIGKILL or a disk swap would lose their protection without notice. Those that send SIGTERM no longer need the command.
