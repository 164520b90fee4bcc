# Bug 907: check reports a shadowed source

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `check --config` parsed a file with a source that the agent does not use for it.
- **Cause.** It listed each source alone.
- **Fix.** Streams come from one listing of all sources. A source whose file another one reads gets a warning.
- **Test.** `a_source_shows_no_events_of_a_file_that_an_earlier_one_reads` in crates/insitu/tests/end_to_end/check.rs.
