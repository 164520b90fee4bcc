# Bug 611: a record with its own time joined the one before

**Found by** the independent test of parsing, run by a model.

**Symptom.** Lines with a level padded by `%8s`, and a load balancer's `ws` lines after an `h2` line, were continuations.

**Cause.** Indentation always continued an event. A word before the time started one only if the previous line had a word there too, and `h2` is none.

**Fix.** An indented line starts an event if its timestamp is where the previous one is, or if it has a level and a time after a banner. After a line that starts with any name, so does a line that starts with a word.

**Test.** `a_record_with_the_layout_of_the_previous_one_starts_an_event`, in crates/formats/tests/formats/whole_records.rs.

**Cost and attempts.** A rule on the lines' times was rejected: a parallel scan could not tell its starting points.
