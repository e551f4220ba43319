# A cancelled upgrade leaves a dead broker's permit open

Script: `cancelled-upgrade-leaves-withdrawing-permit`. Found by an independent model tester of the operator's tools. **Open; no fix was attempted.**

- **Shows as:** `supervisor upgrade` times out at a broker that cannot start. Its permit stays `WITHDRAWING`, and another region cannot restart its controller.
- **Cause:** a dead node cannot acknowledge a withdrawal. `PermitCoordinator` ends it anyway only for a permit with `isRestart`, whose scheduler confirms before every signal. The supervisor does so for its own tasks too, but their permits look like an external requester's, which may have a signal pending.
- **Left to try:** a field by which a requester declares that it confirms before every signal.
