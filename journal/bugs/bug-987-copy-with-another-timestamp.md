# Bug 987: one record with two timestamp precisions was a `certain` repetition

**Found by** an independent test of the fix of bug 803, run by a model.

**Symptom.** A record that two handlers wrote as `.123456` and `.123` was a `certain` match of `times 2`.

**Cause.** Only events with the same time and the same text counted as copies.

**Fix.** Events count if the intervals of their timestamps overlap. Overlap alone would bring back bug 986, so the node also compares their parsed content. Two events of one layout must be equal. Otherwise they need one level and one message, apart from the columns before it, and one must have all the fields of the other. The match is then `possible`, with its reason.

**Test.** `a_copy_with_a_coarser_timestamp_is_no_certain_repetition`, and end to end `one_record_in_two_formats_is_no_certain_repetition`. The exhaustive search has the same rule.

**Attempts.** The first rule asked only that no common field differ. The random tests rejected it: two services' events with one message, and otherwise unrelated fields, became `possible`.

**Later.** Handlers that each read the clock gave times that do not overlap. [Copies of one record](../design/copies-of-one-record.md) replaced this rule.
