# Commands trusted one controller's feature level

Id: `stale-feature-level`. A lead from a model's earlier review or test, shown against a scripted controller only.

**Symptom.** `upgrade status` printed level 0 for a finalized cluster, and the check of `supervisor upgrade` accepted release 0.1.0.

**Cause.** Both took the first answer to `GET /v1/upgrade`, which a controller gives from its own metadata. Finalizing waits for every controller, so the level is wrong only on one that has since lost its disk or not yet applied its log. The supervisor's [check of the data directories](pending-rollback-after-finalize.md) then still cancels the rollback, unless all of its region's disks are empty.

**Fix.** Both use the leader's view, as `status` does, and ask single controllers only if release 0.1.0 has answered. Without a leader, the check assumes the highest level, and `upgrade status` says that it is stale.

**Tests.** `StatusCommandsTest#featureLevelIsTheLeadersAndNotALaggingControllers` and `#rollbackIsNotCheckedAgainstAStaleFeatureLevel` fail without the fix.

**Cost.** To roll back to 0.1.0 without a controller leader, restart the supervisor from that release.
