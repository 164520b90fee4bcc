# Bug 2878: an old cut in a file counted as a hole at its end

- **Found by** the independent test of the fixes of holes, scans and link memory, run by a model.
- **Symptom.** The first search for a cut stack trace counted 0, and the second 1.
- **Cause.** The fix of 2607 compared the lost end with the file's known times, which an unscanned file lacks.
- **Fix.** Unless the index covers the file, its modification time decides. Ignoring every lost end was tried first, and failed `neither_context_nor_an_event_crosses_lost_content`.
- **Cost.** Context and cut events still cross the truncated end of an unindexed rotation, as in 0.4.0. That is part of 2877.
- **Test.** `faults/earlier_cut_breaks_join_of_unindexed_rotation.py`.
