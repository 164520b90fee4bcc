# Bug 2866: nginx's buffered line with `rt=0.010s` was dated at the flush

- **Found by** the independent test of log layouts, run by a model.
- **Symptom.** In a container, the window around the request lacked the line.
- **Cause.** The fix of 2677 required a value that ends in three decimals.
- **Fix.** Only a positive integer counts as Apache's. Its `0` counts as nginx's, which dates the line at its own timestamp, under 2 s early.
- **Test.** `on-call/buffered_line_with_unit_is_dated_at_flush.py`.
