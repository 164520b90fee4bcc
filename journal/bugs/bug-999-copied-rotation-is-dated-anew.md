# Bug 999: a copied rotation is dated anew

- **Found by** the independent test of the later fixes to rotation, run by a model.
- **Symptom.** After `cp job.log.1 job.log.2` in a rotation script, two-day-old undated lines were found in the last hour, `complete`.
- **Cause.** The fixes of bugs 960 and 961 accepted only a copy of a live file or a change of compression as a step of a rotation.
- **Fix.** A copy of a rotation to a higher number, or into its stream's `olddir`, is one too. Equal outputs that are shifted together match oldest first, by name if they were copied within one clock tick. A lower number and another program's directory still take no ID over.
- **Test.** `undated_rotation_that_is_shifted_by_copying_keeps_its_id` and `equal_outputs_that_are_shifted_together_by_copying_keep_their_ids` in crates/logfiles/tests/files/lookalikes.rs.
