# Bug 1058: `show` omitted parts of a saved result

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** A shared first error was empty, a cut file had no rows, and an HTTP body that ended in an `error` record was refused.
- **Cause.** The reader left shared events without text, needed the summary for the names of groups, and did not know that record.
- **Fix.** It copies the text from the first trace, takes the names from the rows, and treats the error as a cut.
- **Test.** `output::show_renders_shared_errors_and_the_rows_of_a_cut_result`.
