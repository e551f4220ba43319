# A disk replacement deleted another node's data

Reproducer: `nested-data-directory-wiped`. Found by an independent model tester of guards and input.

**Symptom.** Broker 2's directory was inside broker 1's, and `broker replace-disk 1` deleted it under the running process.

**Cause.** Directories were compared only for equality, and a wipe deletes everything.

**Fix.** The supervisor refuses the wipe, at the request and again before it deletes, if the directory contains another data directory, the configuration or a configured file, also through links. `check-config` fails likewise for a region with a supervisor.

**Rejected, without building it.** Refusing such a file when it is read would keep a running cluster from upgrading. Deleting only known names would leave files of another release behind.

**Tests.** `SupervisorTest#directoryThatHoldsMoreThanItsNodeIsNotWiped`, `CheckConfigTest`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** Such a layout cannot use `replace-disk` until it is changed.
