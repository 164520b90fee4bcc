# Bug 1343: comparisons skipped three forms of a duration

**Found by** the independent test of the clients, run by a model.

**Symptom.** `took>1s` skipped `2,5s`, `PT2.5S` and `00:00:02.5000000` without a notice.

**Cause.** The parser knew only numbers with units.

**Fix.** Comparisons, `--value` and stated durations read them.

**Test.** `durations_of_java_dotnet_and_other_locales_are_compared_and_summed`.

**Cost and attempts.** None.
