# Bug 121: A truncated timeline lost its match if `duration` had two bounds

Found by the independent test of traces, run by a model.

**Symptom.** The matching error of a trace of 120,000 events was left out. The record also said `"whole":true`.

**Cause.** The match was searched with the durations 0 and infinity only. `whole` followed only the coverage.

**Fix.** Each bound of the pattern is tried. A truncated timeline is not `whole`.

**Test.** End to end: `truncated_timeline_keeps_a_match_with_two_duration_bounds`.

**Cost.** None.
