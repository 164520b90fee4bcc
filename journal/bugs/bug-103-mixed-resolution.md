# Bug 103: in a file that mixes formats, whole seconds counted as precise

**Found by** the independent test of traces, run by a model.

**Symptom.** The true order had no match, and the reverse was `certain`.

**Cause.** An event took the previous event's resolution, whichever logger wrote that.

**Fix.** It does so only if both have the same layout, in a form that loggers trim.

**Test.** `whole_seconds_are_precise_only_after_a_fraction_in_the_same_layout`, in crates/formats/tests/formats.

**Cost and attempts.** Two loggers with the same form and key positions still count as one. Taking a step back in time as proof of truncation was tried and dropped: threads write out of order.
