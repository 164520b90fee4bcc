# Bug 612: a record was split at an inner line

**Found by** the independent test of parsing, run by a model.

**Symptom.** A database's `ERROR:` line inside an error, and Elasticsearch's wrapped JSON, became events of their own. The fix of 601 joined Go's `[signal …]` line.

**Cause.** Any line with a level or an ID started an event, and only a lone `{` opened an object.

**Fix.** A line without a time continues an error whose level or ID it repeats, as in Rails. A JSON line that ends in a comma or an opening bracket goes on until its brackets close.

**Test.** `the_inner_lines_of_an_error_stay_in_it`, in crates/formats/tests/formats/whole_records.rs.

**Follow-up,** after the independent test of the fixes, run by a model. The first rules also joined uvicorn's padded `ERROR:` lines, and whole records after a cut `[`. Both start events again.
