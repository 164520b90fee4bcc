# Bug 1198: a record without a message and its text line were a `certain` repetition

**Found by** the independent test of the repairs, run by a model.

**Symptom.** `{method,path,status}` and `GET /cart 502 12 ms` matched `times 2`. So did a record with a shortened request ID. The follow-up to bug 1083 caused it.

**Cause.** The text had to end with one of the record's values, and request IDs had to be equal.

**Fix.** Both rules are undone.

**Test.** The first case of `record_without_a_message_is_no_copy_of_an_unrelated_message`, which fails on the undone code.

**Cost.** That part of bug 1083 is open again.

**Former tests.** Commit 40a68654 replaced or removed `record_without_a_message_is_no_copy_of_an_unrelated_message`.
