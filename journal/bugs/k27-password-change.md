# K27: a password change left connections open, and an isolated broker keeps its ACLs

Known from the documents; an independent model tester of guards and input confirmed the first half. The first half is fixed, and the second is open.

## Password changes

Only the deletion of a credential closed its connections, because `isCredentialDeleted` asked whether any credential of that name existed. A connection now remembers the stored key that it proved, and is closed when that is no longer the user's.

Test: `SecurityTest.aPasswordChangeEndsOnlyThatUsersSessions`. Cost: rotating a password disconnects the clients that still have the old one.

## ACLs of an isolated broker

Script: `k27-isolated-broker-keeps-acls`. No fix exists beside the other promises. A broker that reaches no controller sees the same whether or not an ACL has been revoked meanwhile. It must keep serving its clients with all controllers down, so it must also do so in the other case. The alternative is that a revocation waits for every broker, which would make it impossible during a region's outage. The isolated region accepts no writes; it serves reads of what it already holds.
