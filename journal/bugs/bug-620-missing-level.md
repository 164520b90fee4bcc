# Bug 620: an error had no level

**Found by** the independent test of parsing, run by a model.

**Symptom.** `level:error` missed the errors of Kubernetes' JSON, `dmesg -x`, MongoDB's text log and `[thread ERROR logger]`. The fix of 603 made `level` outrank a payload's `severity`.

**Cause.** No rule covered these positions.

**Fix.** logr's records without a verbosity and with an error are errors. A level may be a word of a group, follow a facility, or be a letter before a component.

**Test.** `errors_have_a_level_in_every_layout`, in crates/formats/tests/formats/headers.rs.

**Follow-up,** after the independent test of the fixes, run by a model. The first rule also made `"error":false` an error. The value must have text now, and the record no level of its own.
