# Bug 936: a resumed `--certain` export ended early as `complete`

**Found by** the independent recorded fault run, by a model. It had 6,016 of 20,000 traces.

**Cause.** The next coordinator had no clock offsets for that time, so its matches were only `possible`. Only a search was compared with the first count.

**Fix.** A resumed result with fewer traces than the first count and the limit is `truncated`, and keeps that count. Without `--certain`, a result that has lost a node stays `partial`.

**Test.** `resumption::resumed_export_that_lacks_counted_matches_is_truncated` covers the rule, with the trigger of bug 937. The clock offsets were checked only with the original script.

**Rejected.** Carrying every node's clock offsets in the signed query, which each node receives.

**Limit.** The remaining matches are flagged, not returned.
