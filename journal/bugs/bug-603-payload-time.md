# Bug 603: a time in the payload outranked the logger's

**Found by** the independent test of parsing, run by a model.

**Symptom.** `timestamp` beside `asctime`, or a nested `creationTimestamp`, dated the event.

**Cause.** Only the name ranked a time, and nested names ranked as top-level ones.

**Fix.** The name that most of the file's first records have wins, and a nested guess ranks below a top-level one.

**Test.** `the_time_field_of_the_other_records_outranks_a_payload`, in crates/formats/tests/formats.

**Cost and attempts.** The first version also counted the JSON bodies below OpenStack's text lines, whose `created_at` then started events. A comparison of all sample events showed it. If every record has both names, the default order still decides.

**Follow-up.** The independent test of the fixes, run by a model, found that the usual name also outranked another logger's own in the same file. The choice now applies after the parse, and only to records with the same message field on the same side. A level that is a number is no longer preferred to a name, which was a second find. Test: `the_names_of_one_logger_decide_nothing_for_another`.
