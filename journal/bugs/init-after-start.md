# init reported success on a directory that it had not formatted

Script: `init-after-start`.

Found by an independent model tester of recovery and upgrade. A controller had run once before its `init`, and the cluster never formed.

**Cause.** The marker is deliberately not written beside an existing identity, and the command ignored that.

**Fix.** `init` fails unless the directory has the marker afterwards, and says what to do. The first controller logs which controller is not marked.

**Test.** `ClusterFormationTest.initRefusesADirectoryOnWhichAControllerHasRunUnmarked`. The script passes with and without its trigger.

**Cost.** Provisioning that repeats `init --controller-id` now fails on a replacement disk, and on a controller that 0.1.0 formatted. It changes nothing there.
