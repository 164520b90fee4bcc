# Bug 616: a rotation in the repeated hour misdated the new file

**Found by** the independent test of parsing, run by a model.

**Symptom.** A file that started in the second pass of daylight saving's repeated hour was an hour early.

**Cause.** Only a step back within the file showed the second pass.

**Fix.** A file starts in the second pass if another file of its stream was last written nearer to that reading than to the first. The index keeps the choice.

**Test.** `a_file_may_start_in_either_pass_of_the_repeated_hour`, in crates/storage/tests/rotation/zones.rs.

**Cost and attempts.** The file's own modification time was rejected as evidence: an hourly file of the first pass ends exactly where its second reading starts.
