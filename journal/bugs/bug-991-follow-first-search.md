# Bug 991: `--follow` dropped lines written during its first search

- **Found by** the independent test of the later fixes, run by a model.
- **Symptom.** With `--limit 0`, or with matches dated ahead, and a first search of 3 s, 5 of a healthy node's 25 new lines were printed, as `complete`.
- **Cause.** The fix of bug 222 counted left-out lines into the future, in a later snapshot than the first search.
- **Fix.** No line that is dated from the start until a minute after the count is left out. With `--limit 0`, the first search fetches the newest match, and only the lines up to it are left out.
- **Test.** `follow::lines_that_are_written_during_the_first_search_are_not_left_out`.
- **Cost.** Lines that were dated under a minute ahead at the start are printed beyond `--limit`.
- **Left.** A line that is written during the first search, is dated before the start or over a minute ahead, and is older than the first printed line, counts as left out.
