# Bug 954: `traces --by` over a few long traces lost a healthy node

Found by the independent test of the first fixes, run by a model.

**Symptom.** With 8 traces and 200 MB of values on each node, a node was `missing` with `budget`.

**Cause.** The fix of 501 estimated the values from a sample of traces, which was usually empty. No plan can split one trace either.

**Fix.** The sample is one of tuples, and grows if it is nearly empty. Of each run and trace, a node sends only the long value that may be the group.

**Test.** End to end: `long_group_values_of_one_trace_lose_no_node`.

**Cost.** The estimate ignores that saving, so such a query has more passes than it needs. With `duration` or `first_error`, all values are still sent.
