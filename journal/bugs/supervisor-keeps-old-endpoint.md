# A supervisor kept its controller's first address and CA

Reproducers: `supervisor-keeps-old-admin-port`, `supervisor-keeps-old-ca`. Found by an independent model tester of operations.

**Symptom.** After a change of `admin_port`, or the documented replacement of the CA, the supervisor executed no restart, and the grant blocked the other regions.

**Cause.** `AdminClient` took both when it was created. Earlier fixes had made only the scheme and the token follow.

**Fix.** The supervisor takes the URL and the path of `ca_file` whenever it starts the controller, and records the address for its successor. Every `AdminClient`, also the Kubernetes operator's, trusts the current content of its CA file.

**Rejected, without building it.** Reading the address from the edited file after a failed call: the running controller keeps the old one until its restart.

**Tests.** `SupervisorTest#supervisorAndItsSuccessorUseTheAdminPortOfTheRunningController` and `ControllerServerTest#clientTrustsTheCurrentContentOfItsCaFile` fail without the fix. Each reproducer passed 1 of 1.

**Cost.** Each admin request reads the CA file.
