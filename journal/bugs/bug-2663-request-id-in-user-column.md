# Bug 2663: a request ID before an access line's time became the user

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** nginx's `$request_id` before `[$time_local]` became part of `user`, so the line was in no trace.
- **Cause.** The fix of 1741 took all text there for the user, unless a dash stood at one end.
- **Fix.** `text/user_column.rs` only narrows that rule. An ID beside another word is a column of the server.
  A single ID has the bytes of an API key, so the file's first 8 KiB decide. It is an ID if no line is anonymous and over 7 of 8 lines have a new value and no other ID, or if 16 values have no repetition.
  The first version also widened the rule to other layouts, which is undone: see [2669](bug-2669-user-after-prefix-is-an-id.md).
- **Not built.** A mark on each such line would make the healthy logs of API keys `partial`.
- **Left.** A single ID stays the user if the start has anonymous lines and fewer than 16 IDs, repeated IDs, another ID in each line or no access line, and in the journal or a JSON record's message, whose text is not sampled.
  API keys that do not repeat in the first lines are IDs, as in 0.4.0.
- **Cost.** Each index is built again.
- **Tests.** The gate's inputs `id-column-before-access-time` and `id-access-user`, and the scripts.
