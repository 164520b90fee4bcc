# Bug 2773: no gap for a lost log that the list of 256 files omits (open)

- **Found by** the independent test of the lists of files, run by a model.
- **Symptom.** A node with 300 job logs loses its state and `app.log`. A count has 0 of 50 lines, and is `complete` and exact without a gap. With 200 job logs it has the gap. 0.4.0 has none in either case.
- **Cause.** `set_files` orders the files by the end of their time and then by its start. Each live file's time has no end, so the list omits the logs that started first. `omitted_since` counts only if a listed file is missing too.
- **Why no fix was built.** Keeping the last written files would pass the script, but lose the gap of an idle log that the list has now. A count or digest of the omitted files changes with each deletion by retention,
  and without the state with each move to another stream, so a node that has lost only its state could get a false gap over all its time. Neither was tried.
- **Test.** `recorded/rebuild_with_many_logs_has_no_gap.py`, expected to fail.
