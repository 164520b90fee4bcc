# Bug 614: a stated zone was ignored if the file started without one

**Found by** the independent test of parsing, run by a model.

**Symptom.** After a change of layout, lines with `+0200` were two hours late.

**Cause.** The file's first lines decided that a number after the time starts the message.

**Fix.** A zone counts if a level, a group in brackets or a bar follows it, since it is then inside the header.

**Test.** `a_zone_before_further_header_columns_counts_although_the_first_lines_have_none`, in crates/formats/tests/formats/headers.rs.

**Cost and attempts.** Directly before the message, `-0500` can be a quantity, so there the first lines still decide.

**Follow-up,** after the independent test of the fixes, run by a model. The first rule also moved `+1000 | account` and `PST ERROR`. A bar no longer counts, and an abbreviation needs a process ID after it.
