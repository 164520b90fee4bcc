# Bug 1250: two ways in which a label was not found

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** `--nodes env:prod` left out a node with the label `Env`, which the filter `env:prod` matches. The filter `service:payment` missed a node with the label `service = "payment"`.

**Cause.** `--nodes` looked labels up in one spelling. A canonical field never reads a label, as the query language says, but the manual of operations called every label a field of every event.

**Fix.** Both use one lookup. For the second case the behaviour is unchanged: `init` and `node add` warn of a new label with a canonical name and name the filter that tests it, `.service:payment`, and the manual is corrected.

**Test.** `labels_select_the_same_nodes_in_a_filter_and_in_the_nodes_flag`.

**Cost and attempts.** Making the label the default service was written and dropped: `service:nginx` would then miss `nginx.log` on that node, which earlier releases document and find.
