# Bug 1667: the builder's rows say one thing, and its pattern another

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** `checkout started`, but never `retrying`, followed by `checkout failed` found 1,272 traces for 9. A bound on two steps in any order had no effect, and a leading `but never` gave its opposite.
- **Cause.** Rows were joined in order, whatever the operators' precedence.
- **Fix.** `followed by` continues the last step that is not negated. Two steps in any order with a bound give both orders, and a leading `but never` gets `{*}`. A bound that no pattern expresses is named, and blocks the search.
- **Test.** `crates/server/tests/analysis.test.js`.
