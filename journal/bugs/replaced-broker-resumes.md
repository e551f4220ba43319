# A replaced broker that resumed displaced its replacement without end

Found by an independent model tester of safety leads. Both processes ended each other's sessions about 12 times a second, and all partitions stayed under-replicated.

**Cause.** Any process with the node id replaced a session.

**Fix.** A process with another disk or address is refused while the session lasts. If the session's process is still heard 5 s after the first refusal, the refusal says so, and a process exits once two controllers have said it.

Refusing the old process's repeated registration was the first idea. Its sessions lasted less than a round trip, and a supervisor would have restarted it as a new process that takes the id back.

**Test.** `DuplicateProcessTest`. The script passes with and without its trigger.

**Cost.** A replacement with another disk or address waits up to 3 s for the sessions of a silent predecessor to end. Peers of an earlier release still accept either process.
