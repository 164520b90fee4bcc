# Bug 1814: a correction after a step back lost the earlier offset

- **Found by** the independent test of networks and clocks, run by a model.
- **Symptom.** A clock was set back by 45 s, and then corrected by 5 ms. All 20 matches from before the step vanished.
- **Cause.** Only the two segments beside a step gave up the repeated times, so a third one claimed them alone.
- **Fix.** A time has the hull of all segments that cover it.
- **Cost.** None.
- **Tests.** `true_difference_of_two_clocks_is_always_within_the_bounds`, and the script.
