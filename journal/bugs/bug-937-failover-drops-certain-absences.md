# Bug 937: a failover ended a `--certain` export of absences without `truncated`

**Found by** the independent recorded fault run, by a model. It had 896 of 20,000 traces.

**Cause.** The next coordinator has a gap for the first, so it can prove no absence.

**Fix.** That of bug 936. The lost node's events cannot be read, so the matches cannot be listed.

**Test.** `resumption::resumed_export_that_lacks_counted_matches_is_truncated`.
