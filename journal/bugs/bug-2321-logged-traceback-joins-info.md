# A logged traceback joins the record before it

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** `level:error` missed `logger.error(traceback.format_exc())`, and the exception was in another request's trace.
- **Cause.** The fix of bug 1743 let the time of any prefix differ, and the level was never compared.
- **Fix.** The time may differ only if the earlier line has the whole prefix and then a level of `warn` or above. With an equal timestamp the two still join, as in 0.4.0 (bug 2234): OpenStack gives a traceback another level than its record.
- **Cost.** Behind a prefix that is no known wrapper, a traceback with a later time does not join a line without such a level.
- **Test.** `a_record_whose_message_is_a_traceback_is_one_event` in crates/formats/tests/formats/envelopes.rs.
