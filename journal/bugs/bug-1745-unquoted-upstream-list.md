# Bug 1745: an unquoted upstream list of nginx keeps only its first attempt

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** `urt=0.001, 2.500` kept its first element, so `urt>1` found 0 of 10, as `complete`.
- **Cause.** `cut_bare_value` ended the value at the space.
- **Fix.** An unquoted list of numbers or addresses is one value, if a pair or the line's end follows it. My first fix missed the fast path of predicted keys, so only a parser's first such line was right.
- **Test.** `on-call/unquoted_upstream_list_keeps_first_element.py`.
