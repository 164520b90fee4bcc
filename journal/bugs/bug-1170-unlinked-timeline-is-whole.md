# Bug 1170: timelines without their linked lines were `whole`

**Found by** the independent test of the record of requests, run by a model.

**Symptom.** A link round before the fetch exceeded a million links. The result was `truncated`, but each timeline said `"whole":true`.

**Cause.** That round did not record that lines are hidden.

**Fix.** It does, as for a constant.

**Test.** `timeline_is_not_whole_if_its_links_exceed_the_limit`.

**Cost.** None.
