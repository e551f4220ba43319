# Repeating a user's deletion confirmed nothing

Suspected by an independent model tester.

**Symptom.** After `REQUEST_TIMED_OUT`, the repeated deletion got `RESOURCE_NOT_FOUND` at once, although a cut-off broker could still accept the user.

**Cause.** The broker answered from its own image, without the controller's confirmation.

**Fix.** It first sends an empty change, which waits like any other, as DeleteAcls without a match does.

**Tests.** `RevokedCredentialTest#repeatedDeletionFindsNoUserOnlyOnceAllBrokersKnow`.

**Cost.** A call to the controller leader.
