# After a restart, a silent broker's clients were not moved

Script: `silent-broker-after-restart`. Found by an independent model tester of histories.

## How it showed

Default clients waited for the whole pause of 25 s, and the neighbor never logged `Moving the clients`.

## Cause

A broker counted as silent only if a probe was 650 ms overdue before the session ended. A session with fast heartbeats ends after 500 ms, which looked like an exit. `FailedBrokers` also judged a broker only at the moment at which it left the gateways, and so missed one that drains and then hangs.

## Fix

The transport reports a heartbeat timeout. Inside a region, the missing heartbeat then counts as an unanswered probe, so the verdict still needs 650 ms and a second region. Calling every timeout a silence would let an isolated broker accuse its neighbors. `FailedBrokers` keeps watching former gateways.

## Tests

`NodeHealthTest.silenceDiffersFromAnExitAlthoughAFastSessionEndsFirst` and `ProducerRebootstrapTest.abandonsABrokerThatGoesSilentAfterItHasLeftTheGateways`. The script's longest write takes 1.6 s.
