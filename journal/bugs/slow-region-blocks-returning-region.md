# A slow region formed no session with a returning one

Script: `slow-region-blocks-returning-region`. Found by an independent model tester.

- **Showed as:** region c returned from a cut while region a had round trips of 500 ms. For over 50 s, c could neither read nor write the partitions that a led.
- **Cause:** a session counted as receiving fast heartbeats before its first one, which takes a round trip. `RegionSilenceDetector` took two such sessions for a silent region and ended both, after each redial.
- **Fix:** a session counts as fast only once a heartbeat has said so, as for its own timeout.
- **Test:** `LivenessTest.sessionsThatAwaitTheirFirstHeartbeatDoNotCountAsASilentRegion` fails without the fix. The earlier test of long round trips had only one node per region.
- **Unchanged, and not traced:** the degraded leader kept its partitions while it reached only one follower.
