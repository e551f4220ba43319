# Writes after an OAuth token's expiry leaked the Produce window

Found by an independent model tester. After 40 such writes, a client with a valid login stored nothing for 57 s of an overload.

**Cause.** `ClientConnection` charged a Produce request to the window, and then refused it for its expired login. Only a `ClientRequest` releases that charge, and none was created.

**Invariant:** each charge of the window belongs to a `ClientRequest`.

**Fix.** The login is checked before the window, and nothing can refuse a request between the charge and its `ClientRequest`. It costs nothing.

**Test.** `OauthTest.writeThatStartedBeforeTheExpiryIsAnsweredBeforeTheClose` requires an empty window at its end.
