# An invalid configuration restarted the operator without its token

Id: `invalid-config-breaks-operator`. An independent model tester of Kubernetes found it. After `helm upgrade` with `admin_token_file` misspelled, every drain was refused. With any invalid file, `Available` was also true while no broker served.

**Cause.** The chart renders the operator's credentials and the Services' ports from the file, before the operator validates it. The reconciler collected outages only while applying a valid spec.

**Fix.** The chart refuses an unknown top-level key, missing credentials without `insecure: true`, and a missing port of the controller. Outages are collected from the StatefulSets in every pass.

**Failed attempt.** Requiring only the keys left the script failing, because its file has both a token and `insecure: true`.

**Test.** `KubernetesIT.chartRefusesAConfigurationWithoutAKeyThatTheOperatorNeeds` and `invalidConfigurationChangesNothingAndMissingImageStopsOneBroker`.

**What remains.** `invalid-config-changes-services`: if one edit changes the controller's ports or removes credentials on purpose, and has an error elsewhere, Helm still applies that change to the operator and the Services. It cannot run the validator.

The script shows that in the rendered manifests, and passes with `--control`; its effect on a running cluster was not measured. Two fixes were rejected by reasoning, and not built:

- A pre-upgrade hook that runs the validator makes each upgrade depend on a schedulable pod of the new image, and does nothing for manifests that are applied without Helm's hooks.
- Rendering from the last valid file, by `lookup`, leaves the Services and the operator behind after a valid change, until a second upgrade.
