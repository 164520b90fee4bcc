# With whole seconds, an error absorbs other output

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** Successful requests were part of an error, and were not counted.
- **Cause.** The 50 ms within which text may be the rest of a message became one unit of the wrapper's resolution.
- **Fix.** With whole seconds, only an exception and its message may lie between a record and its frames.
- **Cost.** There, a message of several unindented lines is parted from its stack trace, as in 0.4.0.
- **Test.** `whole_seconds_join_no_other_output_to_an_error` in crates/formats/tests/formats/envelopes.rs.
