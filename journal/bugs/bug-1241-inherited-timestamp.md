# Bug 1241: an inherited timestamp counted as the line's own

**Found by** the independent test of faults, run by a model.

**Symptom.** In a Rails log only `Started` has a time. `{declined} then {"Completed 500"}` had an exact 0 for 20, and the impossible reverse had 20 `certain` matches.

**Cause.** A line without a timestamp took the previous one with its resolution, although that only bounds its time from below.

**Fix.** For `then` and `within`, a line that inherits a whole second may lie in the next 10 s too. The agent gives a line that it sees arrive later than that its write time. Timelines and durations are unchanged. f0cb4ee reads the new resolution as a second.

**Test.** `inherited_timestamp_is_only_a_lower_bound`, `sequences_with_inherited_seconds_equal_an_exhaustive_search`.

**Cost and attempts.** More matches with such lines are `possible`, and the index is built again.

**What was left,** and its fix, is in [bounds-of-undated-events.md](../design/bounds-of-undated-events.md).
