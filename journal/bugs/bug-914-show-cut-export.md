# Bug 914: `show` printed nothing of a cut export

- **Found by** the second independent test of the clients, run by a model.
- **Symptom.** 0 of 90 whole records.
- **Cause.** The cut record was a parse error, which dropped those before it.
- **Fix.** A last line that has no newline and ends inside its JSON is the end of the file.
- **Test.** `fidelity::show_prints_the_whole_records_of_a_file_that_ends_inside_one`.
