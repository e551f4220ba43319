# Partitions whose voters were changing could not be recovered

Reproducer: `joint-configuration-unrecoverable`. Found by an independent model tester of safety leads.

**Symptom.** A region was lost while a disk was rebuilt. Up to 148 partitions stayed leaderless, and the plan said that none needed recovery.

**Cause.** The plan looked only at the new voters. Two of them answered, but a joint configuration also needs a majority of the old ones.

**Fix.** A partition qualifies if either set lacks a majority. Of two copies that answer, only the one with the later last term, then the longer log, can survive.

**Rejected, without building it.** Keeping the longest log can discard committed entries, so probes now carry the last entry's term.

**Tests.** `RecoveryCandidateTest#jointConfigurationIsRecoveredFromTheCopyWithTheLatestTerm`.

**Measured.** With the fix, the reproducer passed 1 of 1 (1 more failed in set-up, on overloaded cores), and its control passed 1 of 1. It now passes the plan's id.

**Cost.** Beside a broker of an earlier release, only the logs' lengths are compared.
