# Bug 106: a lookup's count was frozen too early

**Found by** the independent test of the cluster under faults, run by a model. `trace REQUEST_ID` gave an exact 0 when the node with the pair missed the link round.

**Cause.** The lookup freezes the manifest to keep a lost node's lines, which also made later losses count as fetch gaps. But those rounds determine the count.

**Fix.** `set_lookup_total` marks the count exact only if no round so far has lost anything. A trace that the first round has found stays counted.

**Test.** `resumption::lookup_that_loses_a_link_round_has_no_exact_count`.

**Cost.** None.
