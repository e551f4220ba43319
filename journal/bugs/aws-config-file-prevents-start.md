# An unrelated AWS configuration file kept a broker from starting

Script: `aws-config-file-prevents-start`. Found by an independent model tester.

- **Showed as:** each start failed with a parse error that named no file.
- **Cause:** the SDK parses its default profile files before it looks at the given profile. It also takes the FIPS and dual-stack switches from the environment.
- **Fix:** as suggested, the two system properties name an empty file, and both switches are off.
- **Test:** `S3ObjectStoreTest.settingsOfOtherAwsProgramsHaveNoEffect`.
