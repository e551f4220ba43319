# A region that had flapped blocked the eviction of a lost one

Script: `recovered-region-blocks-eviction`. An independent model tester of outages found it.

With region c cut off, no member read for 25 to 29 s, because region b was still judged degraded.

**Cause.** Degraded and unreachable regions were excluded alike, so no member counted as healthy.

**Fix.** `ImpairedRegions` times the two states separately, and a member is evicted in favour of any with a better rank.

**Alternatives and limits.** A first test degraded the region by a slow link, and passed without the fix: that judgement is relative, and ends when the third region goes.

**Test.** `EvictionTest.membersOfADegradedRegionTakeOverFromAnUnreachableOne`. The script exits with 0 ("with region c isolated, the longest delivery in regions a and b took 3.6 s, expected at most 15 s"). With `--control` it exits with 0.

**Cost.** None.
