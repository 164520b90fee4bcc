# Bug 2082: listed lines that a power loss has replaced with NUL bytes leave no gap

- **Found by** the independent test of the fixes to deleted logs and durations, run by a model.
- **Symptom.** A log whose last lines had become NUL bytes had no `deleted` gap.
- **Cause.** `find_remainder` took a file that was not shorter for an edit, unless a later timestamp preceded the old length.
- **Fix.** Such a file has lost its end if its old last byte is NUL. See also [bug 2081](bug-2081-replaced-end-of-log.md).
- **Test.** `storage/zeroed_log_end_has_no_gap.py`.
