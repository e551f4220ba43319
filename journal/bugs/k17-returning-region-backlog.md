# K17: a returning region's producers wait behind their backlog

Script: `k17-returning-region-backlog`. Reproduced by an independent model tester of outages. It is open, and no server can fix it.

After a cut of 45 s at 4 MB/s, producers waited 26 s on links of 100 Mbit/s. A record is acknowledged only once a second region has it, and each producer sends in order. So the last record of a backlog waits at least for the backlog's size divided by the link's capacity, which has no bound. `docs/guarantees.md` states that condition.

In one run of the script in `system-tests/known-issues`, 219 messages still waited 15 s after the return.
