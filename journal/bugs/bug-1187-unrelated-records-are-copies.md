# Bug 1187: records without a plain word were copies of any other

**Found by** the independent test of hosts with ordinary logs, run by a model.

**Symptom.** `order.failed` and `payment.card.declined` in two files were only a `possible` repetition. The fix of bug 987 caused it, and no release had it.

**Cause.** An empty list of words agreed with every other. The follow-up to bug 1083 covered only records without any message.

**Fix.** Such a message needs a token or a field in common with the other record.

**Test.** `message_without_a_plain_word_is_a_copy_only_with_common_content`.

**Cost.** None.

**Former tests.** Commit 40a68654 replaced or removed `message_without_a_plain_word_is_a_copy_only_with_common_content`.
