# One region's gateways left a tenth of overloaded links idle

Found by `LinkOverloadTest#theGoodputRecoversFromAFaultWhileTheOverloadLasts`. All figures are simulated, with three brokers per region.

**Symptom.** The goodput was 0.874 to 0.886 against the limit of 0.9, or passed, depending on unrelated commits.

**Measured.** The missing capacity is idle link time: the six links' mean utilization was within 0.04 of the goodput in every run. The fault is
not the cause, because four seeds without one gave 0.916, 0.929, 0.904 and 0.893. In the measured seconds of the five runs that were read, there was no snapshot, resent proposal, election or backfill.
Leaders were not counted. In each of the six traced runs below 0.91, one region's gateways wrote 0.72 to 0.77 MB/s and the others' 1.01 to 1.05.

**Cause.** A gateway followed its own delay, but only the *median* delay of each other region. When a region writes less, the two links towards it are the full ones,
so its gateways have the longest delays. They followed 846 to 911 ms, and the others 788 to 837. The rate falls with the cube of the delay, so that region stayed slow, and four links stayed partly idle.

**Fix.** Gateways follow the longest reported delay. They ignore one above four times its region's median, so a stalled connection still throttles only its ends.
`PeerMonitor` uses the same factor for a stall. With one or two brokers per region, nothing changes.

| Case | Rule | Goodput from seed 1 on | Mean | Minimum |
| --- | --- | --- | --- | --- |
| Pause | Median | 0.961, 0.920, 0.885, 0.899, 0.921, 0.973, 0.947, 0.912 | 0.927 | 0.885 |
| | **Fix** | 0.950, 0.961, 0.945, 0.933, 0.927, 0.969, 0.939, 0.969 | 0.949 | 0.927 |
| Isolation | Median | 0.921, 0.891, 0.918, 0.927, 0.948, 0.879, 0.926, 0.922 | 0.916 | 0.879 |
| | **Fix** | 0.975, 0.964, 0.973, 0.963, 0.969, 0.975, 0.958, 0.977 | 0.969 | 0.958 |
| Isolation, two client and two replica loops | Median | 0.906, 0.913, 0.922, 0.905 | 0.912 | 0.905 |
| | **Fix** | 0.975, 0.968, 0.963, 0.968 | 0.969 | 0.963 |

After a pause, the mean's gain is smaller than the former spread of the seeds. The remaining 0.05 was not traced.

| Tried | Seeds | Mean after a pause | After an isolation | Minimum |
| --- | --- | --- | --- | --- |
| The window's error uses the measured rate | 3 | 0.918 | 0.916 | 0.892 |
| The estimated rate is scaled to the measured one | 3 | 0.921 | 0.885 | 0.855 |
| A larger window at the same pacing rate | 3 | 0.900 | 0.925 | 0.849 |
| Resizing in intervals without a response too | 3 | 0.903 | 0.903 | 0.876 |
| A gateway ignores its own delay | 3 | 0.900 | 0.825 | 0.687 |
| The longest delay, with no exception for a stall | 3 | 0.975 | 0.955 | 0.937 |
| Delays are capped at twice the median, so a stall doubles everyone's | 8 | 0.944 | 0.971 | 0.928 |
| Delays above twice the median are ignored | 8 | 0.954 | 0.963 | 0.904 |

**Tests.** `CongestionMonitorTest#gatewaysFollowTheLongestDelayOfAnOverloadedRegion` fails without the fix. `LinkOverloadTest` is unchanged.

**Cost.** During an overload, one slow connection throttles all gateways while its delay is within four times its region's median. Nothing was measured on real TCP.
