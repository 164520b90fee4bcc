# Bug 1135: a constant in the rarest step truncated a right result

**Found by** the independent test of the repairs, run by a model. The fix of bug 802 caused it.

**Symptom.** A monitor reuses one request ID, and some of its proxy lines match `{refused}`. `{checkout} and {refused}` has the right count, but is `truncated`, although no trace of the monitor has a checkout.

**Cause.** Every constant of the rarest step is reported. Nodes do not send a constant's parents, so nothing tests whether they have the other steps.

**Fix.** Every match is among the traces of each required step. If the rarest step's traces have a constant, the coordinator searches those of up to three other steps, and flags the result only if each has one. A search ends at its first constant.

**Rejected.** Dropping the flag would bring back the wrong exact counts of bug 802.

**Test.** `constant_in_the_rarest_step_truncates_only_if_its_traces_have_the_other_steps`.

**Cost.** Further link rounds, only for a result that was `truncated` before. A step of over 250,000 events is not searched.
