# Bug 621: text that was pasted from a line did not find it

**Found by** the independent test of parsing, run by a model.

**Symptom.** `order_id=7731` missed a JSON line with that pair in its message, and `"carrier":null` found nothing.

**Cause.** Only the messages of text lines were searched for pairs. A phrase across values needs its words in some field, and a null member is none.

**Fix.** Pairs in the message of a JSON or logfmt record are fields, unless the record has that name. They supply no canonical field. Text with a null or empty member, or with OTLP's keys, is also searched in the event's bytes.

**Test.** `pairs_in_the_message_of_a_record_are_fields`, in crates/formats/tests/formats/headers.rs. `pasted_json_finds_members_without_a_value`, in crates/query/tests/language/spellings.rs.

**Cost and attempts.** Such a phrase reads the log. In the samples, 185 of 189,625 events gained fields.
