# Bug 2090: an undated log that loses its end is no hole (open)

- **Found by** the independent test of deletions, run by a model.
- **Symptom.** After `truncate`, the result has a `deleted` gap, but is `complete` and exact.
- **Cause** (from reading). The shorter file is a new generation with a new write time, so the old one counts as a whole stream that is gone.
- **Why no fix was built.** Two histories leave the same inode, bytes and times. In A, `job.log` has 3,000 lines without timestamps and is cut to 2,000. In B, `job > job.log` runs again, and has printed its first 2,000 lines or has ended there.
  A hole in A would make B `partial` after each shorter run, unless its source has `overwrites = true`. Both have the `deleted` gap, and absences in it are `possible`.
- **The independent check,** run by a model, **did not break this argument.** A rerun that stops at a prefix has the same inode, bytes and times. A dated log that another run overwrites is also `complete` with a `deleted` gap (run), so B counts as ordinary there too.
