# Bug 1457: `cancel` does not end a reversed export whose reader has paused

- **Found by** the independent test of faults, run by a model.
- **Symptom.** `insitu cancel` succeeded while the reader paused past `--timeout`. The export then returned all 300,000 lines as `complete`.
- **Cause.** The client ran a new query without the first one's ID, by which `start_session` finds a cancelled query.
- **Fix.** A reversed search resumes from a cursor, with that ID: see [bug 1451](bug-1451-reversed-export-restarts.md).
- **Test.** `faults/reversed_export_ignores_cancel.py`.
