# Bug 608: an ID after the logger's name joined nothing

**Found by** the independent test of parsing, run by a model.

**Symptom.** `c.e.Pay - [trace] charging` was in no trace.

**Cause.** The search for header columns ended at the separator or the first word.

**Fix.** The groups directly after them are searched too. A single ID counts only if a message follows, and not after a word that may be a verb. Since it could name an order or a file, a labelled ID outranks it.

**Test.** `an_id_column_may_follow_the_name_of_the_logger`, in crates/formats/tests/formats/headers.rs.

**Follow-up,** after the independent test of the fixes, run by a model. A labelled ID first lost to an order's ID in brackets.
