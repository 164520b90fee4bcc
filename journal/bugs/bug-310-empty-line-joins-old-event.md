# Bug 310: empty line joins old event

- **Found by** the independent test of rotation, run by a model.
- **Symptom.** A crash report that starts with an empty line joined yesterday's event.
- **Cause.** A newline counted as indentation.
- **Fix.** The first line that is not blank decides.
- **Test.** `undated::text_after_empty_lines_does_not_continue_an_old_event`.
- **Cost.** None known. The index is built again.
