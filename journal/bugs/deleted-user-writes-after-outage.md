# A deleted user wrote, or restored its own login, after a broker's outage

Found by an independent model tester.

**Symptom.** A request that an isolated or paused broker had held ran after the deletion of its credential was acknowledged.

**Cause.** The connection of a revoked credential stays open until its write is answered, because a started write takes effect anyway. A held write has not started, and its handler checks only ACLs.

**Fix.** Every request that has waited resumes through `continueWith`: after the lease barrier, the metadata barrier, a refresh or the relay to the core loop. That now checks the credential, and otherwise drops the request and closes the connection after the earlier responses.

**Tests.** `RevokedCredentialTest`, with and without client loops.

**Cost.** One lookup of the credential per request that waits or is relayed. A held write with `acks=0` is dropped if its password changes meanwhile.
