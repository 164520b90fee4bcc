# 1519. A log that is deleted just after a reload gets a gap at the wrong time

- **Found by** the independent test of storage, run by a model.
- **Symptom.** The gap was 1 µs long, at the file's modification time.
- **Cause.** That the stored times were timestamps was not stored, so a listing that could not read the file's start replaced them.
- **Fix.** It is stored. The first attempt kept the times after a read error instead, and failed: a deleted file sets none.
- **Cost.** One byte for each file.
- **Test.** tests/reproductions/scripts/storage/deletion_during_reload_has_no_gap.py.
