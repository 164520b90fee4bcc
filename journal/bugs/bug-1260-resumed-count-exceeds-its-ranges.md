# Bug 1260: two more resumed counts did not stand for their ranges

- **Found by** a model, from leads of the independent recorded fault run, and reproduced on real agents.
- **Symptom.** A resumed `--certain` export that had lost a node counted 40,010, where its ranges and rows had 40,000. A search that was resumed twice counted the returned lines of a node without a range.
- **Cause.** The fix of bug 936 kept the first count with `--certain`, whatever the coverage. And a `gone` gap without a path, from the first resumption, was taken for a cut scan, whose range is unknown.
- **Fix.** Traces keep the first count only if no node is `partial`, and a notice then says that the rows lack matches. A `gone` gap leaves a node's first range known.
- **Not found.** A lead said that a second resumption may give a range to a node that the first count lacked. Only the first coordinator's nodes have the digest that a restored range needs, and a missing node stays missing. The second test has such a node.
- **Cost.** Without a node, no absence is certain. So such an export counts an inexact 0, with the notice that the count lacks returned traces.
- **Test.** `resumption::count_of_a_truncated_certain_export_agrees_with_its_ranges_and_rows` and `resumption::count_of_a_search_that_is_resumed_twice_stands_for_the_nodes_with_ranges`.
