# Bug 203: later pages of an export came from another join

**Found by** the independent test of the cluster under faults, run by a model. An export of 247,500 matches that lost a node invented 15,859 matches, or skipped 48,176 with `--certain`.

**Cause.** Each page of 200,000 is a new join. It dropped the lost node's tuples, and judged absences by the gaps of the fetch.

**Fix.** Later joins judge absences as the first did. One that has fewer senders or other counts than the first returns nothing, and the result is `truncated`.

**Test.** `resumption::later_page_of_an_export_has_only_counted_matches`.

**Cost.** Such an export ends at the page in which it loses a node with counted events.

**Rejected.** Keeping all winners of the first join: 5 million take 120 MB on the coordinator, for as long as a reader pauses.
