# Bug 918: `generate --live` overwrote a file

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A file with the name of a later rotation was replaced.
- **Cause.** `rename` replaces its target.
- **Fix.** `RENAME_NOREPLACE`, so the command ends with an error.
- **Test.** `generate::live_rotation_overwrites_no_file`.
- **Cost.** None.
