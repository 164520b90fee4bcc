# A message's first word replaces `[info]`

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** `[time] [info] alert: sent` was `fatal`.
- **Cause.** The fix of bug 1947 took any leading level for that of an inner record.
- **Fix.** Without an inner timestamp, the level must be in capitals and in a logger's form.
- **Cost.** Behind that wrapper, `ERROR not paid` and `error: not paid` are `info`, as in 0.4.0.
- **Test.** `the_first_word_of_a_message_does_not_replace_the_level_info` in crates/formats/tests/formats/envelopes.rs.
