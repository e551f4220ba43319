# Added brokers restarted on empty directories

Reproducer: `added-broker-loses-directory`. Found by an independent model tester of the operator's tools.

**Symptom.** After the controllers got another `data_directory`, brokers of `broker add` restarted beside it, empty. With a third region down, no record was readable.

**Cause.** The supervisor derived their directory from the controller's at every reload.

**Fix.** It records the directory when it adds the broker, and for earlier brokers when it starts.

**Rejected, without building it.** The path is relative to the supervisor's directory: with an absolute one, a copied or restored cluster would use the original's data.

**Tests.** `SupervisorTest#addedBrokerKeepsItsDirectoryWhenTheControllerGetsAnother`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** If the supervisor's own directory moves to another parent, these directories must move with it.
