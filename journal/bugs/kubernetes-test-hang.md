# The Kubernetes test that did not finish

## Problem

On commit 056ada3, `deploy/test-kubernetes` had not finished after 9.5 minutes on an idle machine. It
printed nothing, and its logs were not kept. The same code passed in the next run.

## Attempts

| Attempt | Result |
| --- | --- |
| Repeating the unchanged test on a loaded machine | 11 whole runs and 10 runs of the set-up with one test all passed. The ten whole runs without a build took 207 to 367 s. |
| Guess: the claim deletion of the cut-off test creates a permit to wipe the disk, which never ends when the broker returns with its disk | Wrong. The release does not depend on that flag. |
| Guess: a pod is never scheduled | Reproduced without Stretchlog, as follows. |

One control plane (1.34.3) with the test's flags. Each trial creates a claim, a pod that uses it, and
0 to 200 ms later a volume, as the stand-in provisioner does.

| Scheduler | Trials | Pods pending over 3 s with a bound claim | Wait |
| --- | --- | --- | --- |
| Default | 900 | 6 | 306 s in the one that was followed to its end; the others were abandoned after 25 s |
| `--pod-max-in-unschedulable-pods-duration=1s` | 500 | 5 | 6 to 28 s |

The pod's condition says "unbound immediate PersistentVolumeClaims" while the claim is `Bound`. That
fits kubernetes/kubernetes#73216: the scheduling queue and the volume binder's cache get the claim's
update through separate handlers, so the retry can read the old claim. The pod then waits for another
relevant event, or for five minutes. The test's cluster has no such event during its set-up, and its
own timeout is five minutes too. A run binds nine claims, so at most about 6% of runs are affected.

This is a demonstrated way for the test to stall silently. That it was the cause of the one observed
stall is an inference.

## Decision

The test's scheduler gets the flag, and so retries at its next 30 s sweep. No timeout was lengthened.
Production is less exposed: cloud storage classes usually bind after scheduling.

A next stall will explain itself. Every wait has a name and prints what it observes once a minute. A
failure prints claims, warning events and each controller's status. A JUnit timeout with a thread dump
covers blocking calls, and the script limits the installation and Maven.
