# Bug 2363: a skew bound applied within one clock

- **Found by** the independent test of saved results and durations, run by a model.
- **Symptom.** A trace of 1.35 s on one node was a `certain` `duration<700ms`.
- **Cause.** The test of whether an access line may overlap the other events allowed the skew bound, although all had one clock.
- **Fix.** It now allows none there. Across nodes, the stated assumption still takes such a line to overlap.
- **Test.** `traces/access_line_of_later_second_is_taken_to_overlap.py`.
- **Fixed with it:** [2367](bug-2367-concatenated-results-lose-clock-step.md).
