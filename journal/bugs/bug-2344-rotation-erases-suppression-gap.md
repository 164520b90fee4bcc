# Bug 2344: after a rotation of the journal in a storm, the unit's next message erases the gap of its dropped ones

- **Found by** the independent test of clocks, late nodes and the journal, run by a model.
- **Symptom.** With 325 of 1,000 messages kept, the result became `complete` at the unit's next message, long after the interval.
- **Cause.** `LossTracker::add_entry` counted only the burst in its own file, and the rotation had split it.
- **Fix.** An early pause is judged with the previous file. It completes the fix of [bug 2252](bug-2252-journald-forgets-suppressed-count.md).
- **Test.** `sources/rotation_in_storm_erases_suppression_gap.py`.
