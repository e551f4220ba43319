# A cancelled upgrade leaves a dead broker's permit open

Script: `cancelled-upgrade-leaves-withdrawing-permit`. Found by an independent model tester of the operator's tools. **Fixed from feature level 2.**

- **Shows as:** `supervisor upgrade` times out at a broker that cannot start. Its permit stays `WITHDRAWING`, and another region cannot restart its controller.
- **Cause:** a dead node cannot acknowledge a withdrawal. `PermitCoordinator` ends it anyway only for a permit with `isRestart`, whose scheduler confirms before every signal. The supervisor does so for its own tasks too, but their permits look like an external requester's, which may have a signal pending.
- **Fix:** a pending SIGTERM now passes the gate, so the withdrawal of any dead node's permit ends by itself. See `k20-abandoned-grant.md`.
