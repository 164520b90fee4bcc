# Bug 1675: completion offers too few values, and joins words

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** Among 1,000 tenants, `tenant:t-97` offered only `t-97`. Completing `ch` before `payment` gave `checkoutpayment`, and `level>=` offered nothing.
- **Cause.** The page filtered the 200 most frequent values.
- **Fix.** It asks again with the prefix, knows lists, comparisons and negations, and adds a space.
- **Test.** `crates/server/tests/analysis.test.js`.
