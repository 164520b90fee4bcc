# Bug 222: `--follow` ignored `--limit` for lines dated ahead

- **Found by** the independent test of the open leads, run by a model.
- **Symptom.** 50 lines for `--limit 5`, and a total of 95 for 50.
- **Cause.** Left-out lines were counted only up to the start, so those dated later looked new.
- **Fix.** They are counted up to the first printed line. After the start, only a second that had left-out lines is judged by its count. For a node that returns, only lines before the start are left out.
- **Test.** `follow::the_limit_also_leaves_out_lines_that_are_dated_ahead`.
