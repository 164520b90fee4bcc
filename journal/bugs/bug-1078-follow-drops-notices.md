# Bug 1078: `--follow` did not mention new lines dated over a day ahead

- **Found by** the independent test of the clients, run by a model.
- **Cause.** Its summary had only the notices of the first search.
- **Fix.** It also has those of the last sweep.
- **Test.** `follow::the_summary_names_new_lines_that_are_dated_over_a_day_ahead`.
