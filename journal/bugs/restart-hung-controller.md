# A hung controller could not be restarted

Reproducer: `restart-hung-controller`. Found by an independent model tester of gate and moves.

**Symptom.** The restart waited for the supervisor, and its withdrawn permit then blocked the other regions.

**Cause.** The supervisor talks only to its own region's controller. A withdrawal needed the hung process's acknowledgement.

**Fix.** On the supervisor's machine, `broker restart` and `rolling-restart` confirm the permit through another controller, and kill the process if it is exempt. A withdrawn restart of a dead node ends at once, since schedulers confirm before every signal. An operator can revoke any other withdrawal of a dead node.

**Rejected, without building it.** A liveness timer in the supervisor would stop a process without a permit. Other regions' controllers do not accept its token.

**Tests.** `PermitCommandsTest`, `PermitExitTest#withdrawalEndsWithoutADeadProcessAtLevel1`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** It needs that machine, and the token of another region. Elsewhere the command still waits until its timeout, but leaves no permit. The supervisor's own tasks wait until the controller is back.

**Why the remote case stays open** (`hung-controller-remote-restart`). A supervisor's only inputs are local files and its own controller, because a controller accepts only its own region's tokens. While that controller hangs, these inputs are the same with and without a remote request. A supervisor that kills it in one case therefore also kills it without a permit in the other, where it may still vote and only its admin port is stuck. A fix needs a new channel: a listener in the supervisor, or tokens that other regions accept, which the admin API promises not to have.

The region's brokers do learn of the permit from the other controllers, and could pass it to the supervisor in a file. That was not built either: the kill needs a fresh confirmation, so a broker would also have to confirm another node's permit, which is a new peer message and a new right.
