# Bug 2088: a log that is copied back in place stays a hole, with all its lines

- **Found by** the independent test of the fixes to deleted logs and durations, run by a model.
- **Symptom.** All its lines were found, but its `deleted` gap stayed, also across restarts.
- **Cause.** A lost log was compared again only when its own generation grew, and the half-written copy had a new one.
- **Fix.** A lost log follows the generation that has its start, and is restored once that has its last 1 KiB. A copy with an edit in that 1 KiB stays a hole. See also [bug 2081](bug-2081-replaced-end-of-log.md).
- **Test.** `storage/log_copied_in_place_keeps_deleted_gap.py`. Also `log_that_is_written_again_in_place_is_a_hole_only_until_it_has_its_end`.
