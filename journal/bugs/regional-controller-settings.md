# One region's controller settings applied to the whole cluster

Found by a model's review of the code.

**Cause.** The controller leader reads its own region's tuning. A regional `max_stopped_percent: 100` thus applied to all regions while that controller led, and to none otherwise.

**Fix.** `check-config` fails if the regions differ in one of the leader's nine settings.

**Failed attempt.** `c65d0bd` made every process refuse such a file. An independent model tester showed that the first upgraded node of 0.2.0 then never starts (`regional-setting-stops-upgraded-node`).

**Test.** `ConfigFileTest#regionsMustAgreeOnTheSettingsOfTheControllerLeader`, which fails without the fix.

**Remains.** A cluster that runs with such a file still uses its leader's values, as now documented. Nothing compares separate files of the regions.
