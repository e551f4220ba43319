# A copy of two regions trusted the original's third controller

Script: `partial-copy-trusts-original`. Found by an independent model tester of [the separation of copies](restore-drill-joins-original.md). **Fixed for running nodes; a start with an outdated configuration stayed open until [copies got an instance id](../cluster-instance-id.md).**

- **Showed as:** after one of the copy's two controllers had moved, its nodes opened sessions with the original's. No effect on records was seen.
- **Cause:** the copy's metadata still names the original's third controller. Once only one registered address was a configured one, `PeerDirectory` trusted all three.
- **Fix:** a node whose configuration has matched the metadata later trusts only addresses that have changed since then.
- **Test:** `ClusterCopyTest.copyOfTwoRegionsStaysApartAfterOneOfItsControllersMoves` fails without the fix.
- **Cost:** a node that starts with one outdated controller address does not trust that controller's real address. If it then misses moves of both other controllers, it is refused until it restarts.
- **Open:** a node that starts while two configured addresses differ from the registered ones still trusts all. The script now shows that case; its control restarts with the current configuration.

Rejected by reasoning, not built:

| Option | Reason |
| --- | --- |
| Trust only the configuration at such a start | A real cluster's broker has the same inputs after two controller moves. It would refuse its own cluster if it missed the third move. |
| Store the untrusted address on disk | A node that has only ever run with the outdated configuration has nothing to store. |
