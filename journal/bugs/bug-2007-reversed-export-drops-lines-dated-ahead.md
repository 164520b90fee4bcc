# Bug 2007: a resumed reversed export omitted lines that were dated ahead

- **Found by** the independent test of the fixes to answers, run by a model.
- **Symptom.** 15 lines that were on disk at the start were absent from a `complete` export, after a restart without the snapshot's bounds. A regression of the fix of 1451.
- **Cause.** Without the bounds, a node leaves out the lines that are dated between the first start and the resumption. A forward export has returned those already, and a reversed one has not.
- **Fix.** A reversed query keeps them, and so can have lines from after its start.
- **Test.** `resumed_reversed_export_drops_lines_dated_ahead.py`.
