# One region's controller settings applied to the whole cluster

Found by a model's review of the code.

**Cause.** The controller leader reads its own region's tuning. A regional `max_stopped_percent: 100` thus applied to all regions while that controller led, and to none otherwise.

**Fix.** A file in which the regions differ in one of the leader's nine settings is refused, with the key and line.

**Test.** `ConfigFileTest#regionsMustAgreeOnTheSettingsOfTheControllerLeader`, which fails without the fix.

**Remains.** Nothing compares separate files of the regions.
