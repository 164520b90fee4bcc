# Bug 511: a value list without spaces parsed in quadratic time

**Found by** the independent stress test, run by a model.

**Symptom.** 9,000 values stalled every agent for seconds.

**Cause.** Each keyword test, and the test for an IPv6 address, searched for the end of the token, which was the end of the list.

**Fix.** Both look only as far as their own text.

**Test.** `values_without_spaces_parse_in_linear_time`, in crates/query/tests/language/spellings.rs. It compares the best of five parses with that of the same list with spaces.
