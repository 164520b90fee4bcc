# Bug 1352: an agent forgot a deletion just before a crash, a stop or a reload

- **Found by** the independent test of faults, run by a model.
- **Symptom.** 100 false `certain` absences after the restart.
- **Cause.** Deletions were stored only in the indexer's next pass, and the listing that shows them was not stored at all.
- **Fix, test and cost.** The stored listing of bug 1258. A file that no agent could ever read has no times, so its deletion is still not recorded.
