# `check-config --id` passed nodes that could not start

Reproducer: `check-config-passes-unstartable-node`. Found by an independent model tester of guards and input.

**Symptom.** It accepted an unauthenticated public listener, and a controller without an admin token.

**Cause.** It did not run these two checks of a node's start.

**Fix.** It calls the same methods as the node, and also the controller's check of `controller.admin_tls`.

**Tests.** `CheckConfigTest`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** The example file without `client_security` now fails with a broker's `--id`, as that broker does.
