# A broker's pause of 0.7 s evicted group members

Found by an independent model tester.

- **Symptom:** in a region with any transactions, members were evicted 0.7 s into their broker's pause, and could not rejoin for 65 s.
- **Cause:** `SilentBrokerReporter` took the end of the session for 3 s of silence. Forwarding makes a session between neighbors fast,
  and such a session ends after 500 ms.
- **Fix:** the reporter also waits 2.35 s from the verdict `UNRESPONSIVE`, which takes 650 ms. A new session restarts that time.
- **Test:** `EvictionTest.onlyASilenceOfThreeSecondsEvictsDespiteAFastSession`.
- **Cost:** with a slow session, whose verdict can be one heartbeat later, the eviction can be 0.5 s later than before.
