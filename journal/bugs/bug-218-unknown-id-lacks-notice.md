# Bug 218: `unknown-` IDs lacked their notice

**Found by** the independent test of the cluster under faults, run by a model. 39,872 such IDs came without a notice.

**Cause.** Only traces without any event were counted, not those with only linked lines.

**Fix.** Every trace that no event names is counted.

**Test.** `resumption::trace_with_only_linked_lines_has_the_notice_of_its_unknown_id`.

**Cost.** None.
