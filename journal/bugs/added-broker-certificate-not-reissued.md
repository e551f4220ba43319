# The certificate of an added broker was not reissued

Script: `added-broker-certificate-not-reissued`. Found by an independent model tester of the operator's tools.

- **Showed as:** after the documented deletion of its `.crt` file, `certificates create` made nothing and exited with 0. The broker crashed at its next restart, and its permit blocked the other regions.
- **Cause:** that command and `check-config` read only the configuration file, which does not list the brokers that a supervisor has added.
- **Fix:** both include the state of the supervisors that they can read. That state names no region, and the regions may use one path, so `nodes.yaml` beside it decides.
- **Test:** `LocalClusterCommandsTest`, which reissues the certificate of its added broker.
- **Limit:** the command must run on that supervisor's machine.
