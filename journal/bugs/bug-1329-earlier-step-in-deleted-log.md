# Bug 1329: an absence was certain although its earlier step lay in a deleted log

**Found by** the independent test of the fixes to absences and followers, run by a model.

**Symptom.** `{shipped} and not {paid}` had 50 `certain` matches for a true 0. Each order was paid 5 minutes earlier, in a deleted rotation.

**Cause.** The fix of bug 1258 allowed only for negated steps that follow the others.

**Fix.** A deleted log affects the `--margin` on both sides. That is how far a negated step is searched.

**Test.** `absence_is_not_certain_within_the_margin_after_a_deleted_log`. `absence_is_not_certain_in_the_time_of_a_deleted_log` demanded `certain` absences 100 s after a deleted log, and now has a margin of 1 minute.

**Cost and attempts.** The first fix used the `--lookback`, which the finder's 5 minutes exceed. With the margin, one deleted pod log in each two hours leaves no absence `certain`. So an entry now has its file's path, and the services of its
index segments if they cover the whole file. A negated step that rules those out is not affected: `deleted_log_affects_only_the_negated_steps_that_it_may_have_matched`. That assumes that the file got no other service's line after its last listing.
Words and levels were rejected, since a last line often has new ones.
