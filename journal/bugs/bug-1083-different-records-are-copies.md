# Bug 1083: records of two services or URLs counted as copies

**Found by** the independent test of parsing, run by a model. The fix of bug 987 caused it, and no release had it.

**Symptom.** `--certain '{retrying} times 2'` gave 0 of 20 for two services' retries in one second, and for retries of two URLs with different punctuation.

**Cause.** The comparison ignored the service, and every token with punctuation, which it took for a formatter's column.

**Fix.** Two values of one service field are different records. So are two messages that each have such a token, after their first word, that the other lacks.

**Test.** `one_record_in_two_formats_is_no_certain_repetition`.

**Cost.** Two formatters that each add another such column after a plain word give a `certain` repetition again.

**Follow-up.** A record without a message has no words, so it passed for a copy of any message. Beside a structured record with a message, it must now have that message as a value, or only fields of that record. Test: `record_without_a_message_is_no_copy_of_an_unrelated_message`.

**Second follow-up.** Taking a record and a text line without a common word for different ones caused bug 1321, and was undone.

**Closed.** `{"state":"retrying"}` and `retrying the upload` are the same bytes as one record and as two, so `possible` is the right answer. See [Copies of one record](../design/copies-of-one-record.md).
