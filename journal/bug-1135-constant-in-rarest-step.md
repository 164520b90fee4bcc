# Bug 1135: a constant in the rarest step truncates a right result

**Found by** the independent test of the repairs, run by a model. The fix of bug 802 caused it. **It is open.**

**Symptom.** A monitor reuses one request ID, and some of its proxy lines match `{refused}`. `{checkout} and {refused}` has the right count, but is `truncated`, although no trace of the monitor has a checkout.

**Cause.** Every constant of the rarest step is reported. Nodes do not send a constant's parents, so nothing tests whether they have the other steps.

**Considered, and not tried.** Searching from each required step in turn would read the traces of common steps from the log. Dropping the flag would bring back the wrong exact counts of bug 802.

**Test.** `known_issue_1135_constant_in_the_rarest_step_truncates`, which is expected to fail.
