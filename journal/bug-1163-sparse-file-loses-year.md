# Bug 1163: a sparse file without years loses one

**Found by** the independent test of parsing, run by a model.

**Symptom.** Of lines on days 0, 150 and 400, or 0, 250, 320 and 400, those before the long pause are a year late.

**Cause.** A jump back counts as a pause only among four or more short runs, and not if it is the first jump or another cancels it.

**It is open.** Accepting three runs was tried, and undone because it caused bug 1200. The bytes equal those of a host whose clock was stale at a boot.

**Test.** `known_issue_1163_sparse_file_without_years_starts_with_a_long_pause`.
