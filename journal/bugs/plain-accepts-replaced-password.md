# PLAIN accepted a password that was replaced

Found by an independent model tester.

**Symptom.** A user had credentials of both SCRAM mechanisms. After a change of one, PLAIN still logged in with the former password, and kept its connections.

**Cause.** `PlainExchange` accepted the first credential that matched, and watched only that one.

**Fix.** The password must match every stored credential, and any change of either closes the connection. A password that matches only one gets an error that says so; its holder could already log in with that mechanism.

**Tests.** `SecurityTest#changeOfEitherMechanismEndsThePlainLogin`.

**Cost.** Two key derivations per login instead of one or two. A user with two different passwords cannot use PLAIN.
