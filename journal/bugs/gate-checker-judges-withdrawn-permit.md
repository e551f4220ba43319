# The simulator judged a stop by a withdrawn permit

Id: `gate-checker-judges-withdrawn-permit`. Found by a model's run of seeds beyond those of CI. The error was the checker's.

- **Showed as:** seed 269 of `4095de51` reported that a resumed node stopped under an exempt permit.
- **Cause:** the node had refused SIGTERM, and its exempt permit was withdrawn. It stopped 1.8 s later, 12 ms after an ordinary permit had passed the gate. `GateChecker` looked only at the permit under which the signal was sent.
- **Fix:** it judges the stop by the permit in state `STOPPING` that names the stopped process, and otherwise by the signal's. A model code review found that the first version also accepted a permit of an earlier process.
- **Test:** that seed passes, and the planted bug `exemption-after-resume` is still caught.
