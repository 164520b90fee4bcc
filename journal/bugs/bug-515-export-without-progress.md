# Bug 515: an export had no bound on a coordinator that only answers polls

**Found by** the review of the records, run by a model. A query once never ended, for an unknown cause.

**Cause.** The client's bound started at the timeout, which an export does not have.

**Fix.** The client interrupts an export that has had neither a record nor a report of progress for its timeout and 20 s. It ends as `truncated`, or fails 20 s later without a summary.

**Test.** `stalls::client_fails_if_its_coordinator_answers_polls_and_never_ends_the_query` in the simulation.

**Limit.** This bounds the wait, and does not explain the first hang.
