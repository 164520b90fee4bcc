# Bug 1164: a resumed export without nodes blamed an earlier release

- **Found by** the independent recorded fault run, by a model. `search "node:shop failed" --limit all` lost `shop`, its coordinator. It was a regression of the fix of bug 932.
- **Cause.** If no node answers the first round, the feature level is the request's, which is below that of checked resumptions.
- **Fix.** The level counts only once a node has reported one.
- **Test.** `resumption::resumed_export_that_has_lost_all_its_nodes_is_partial`.
