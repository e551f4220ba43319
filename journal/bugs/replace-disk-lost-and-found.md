# A disk replacement stopped halfway at `lost+found`

Reproducer: `replace-disk-lost-and-found`. Found by an independent model tester of the operator's tools.

**Symptom.** The supervisor could not read the file system's `lost+found`. The broker stayed down, half wiped, and its permit blocked all regions.

**Cause.** The wipe walked every entry, deleted as it went, and gave up at the first error.

**Fix.** It leaves `lost+found`, and lists everything before it deletes anything. Before the permit is requested, the supervisor checks that it may delete all the rest.

**Tests.** `SupervisorTest#wipeLeavesTheFileSystemsOwnDirectory`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** One walk of the directory per request.
