# Bug 628: a cut-off JSON record swallowed the next one on its line

**Found by** the independent test of the leads, run by a model.

**Symptom.** After a partial write, the next record had the first one's time and level, and no trace.

**Cause.** A line was split only between whole objects.

**Fix.** A whole object at the end of an invalid line is an event. Where JSON allows a value, it must have the first key of the line.

**Test.** `a_whole_record_after_a_cut_one_on_its_line_is_an_event`, in crates/formats/tests/formats/whole_records.rs. It cuts at every byte.
