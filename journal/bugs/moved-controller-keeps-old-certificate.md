# A moved controller's admin API was unusable, and every check passed

Found by an independent model tester.

**Symptom.** After the runbook had changed its host, a controller kept its certificate. `check-config` passed, and commands silently used other regions.

**Cause.** `certificates create` keeps existing files, and nothing compared a certificate's names with its node's host.

**Fix.** `check-config` fails for such an admin certificate, and warns for a broker's, whose clients may skip the comparison. The runbooks reissue the certificate.

**Tests.** `SetupCommandsTest#checkConfigRefusesTheCertificateOfAControllersFormerHost`.

**Cost.** None. The controller itself still starts, because its peers need no name.
