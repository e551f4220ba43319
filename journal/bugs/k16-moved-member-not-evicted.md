# K16: a member behind another region's gateway was not evicted

Script: `k16-moved-member-not-evicted`. An independent model tester of outages found it.

After a region's brokers and then its network had failed, its consumers kept their partitions for 42 to 45 s.

**Cause.** Only the gateway's region was stored.

**Fix.** The client's region is forwarded and stored too. While it is impaired, such a member is evicted when it has missed two heartbeats, at least 7 s (`MemberSilence`). One that waits for a join or sync is not silent.

**Alternatives and limits.** Evicting by the client's region alone would remove members that work through the other gateway.

**Test.** `EvictionTest.memberBehindAnotherRegionsGatewayIsEvictedOnlyWhenItGoesSilent`. The script exits with 0 ("with region b cut off, the longest delivery in region a took 6.5 s, expected at most 15 s"). With `--control` it exits with 0.

**Cost.** Until a coordinator has seen four heartbeats of the member, it waits a third of the session timeout and 1 s, by default 16 s. A client that sends no heartbeats during long processing can be evicted early while its region is impaired.
