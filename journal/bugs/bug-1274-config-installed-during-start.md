# Bug 1274: a config that was installed during the start was never applied

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** Each SIGHUP logged "reloaded the config", but a new `group` was ignored.

**Cause.** The agent read the file a second time for the values that a reload compares with. So did each reload.

**Fix.** The config and those values come from one read.

**Test.** `reload_applies_a_config_that_was_installed_during_the_start`.

**Cost and attempts.** None.
