# Bug 1215: the plan for a rare step truncated a small query

**Found by** the independent test of the fleet, run by a model.

**Symptom.** A count over 3,000 batches was `truncated` by a constant that no step matches, or by the rare traces' other batches. No release had it.

**Cause.** The attempt at bug 1138 chose that plan, which reads all children of those traces.

**Fix.** That attempt is undone.

**Test.** `constant_batch_that_no_step_matches_truncates_no_count`.
