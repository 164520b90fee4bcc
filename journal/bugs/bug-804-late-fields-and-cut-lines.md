# Bug 804: a late field did not match, and the end of a cut line had no notice

**Found by** the independent test of the documented limits, run by a model.

**Symptom.** `outcome:rejected` missed a record with that field after an array of 12,000. The last part of a 17 MiB line in gzip looked whole.

**Cause.** Array elements used up the 10,000 fields of an event. The byte before an event was read only in a plain file.

**Fix.** The limit is 100,000, and long arrays leave a tenth of it to later members. The previous byte is read wherever that is cheap, and a returned part of a cut line makes a gap. A first line before a very long one also gives the file its first time.

**Test.** `a_long_array_hides_no_later_field` in crates/formats/tests/formats/limits.rs, and `the_last_part_of_a_cut_line_in_an_archive_has_a_notice` in crates/storage/tests/rotation/framing.rs.

**Cost and attempts.** An event at the limit takes about 10 MB while it is parsed. Values past it still match only bare words. A sequential archive is not decoded twice, so there the last part has no notice.

**Follow-up.** The byte before an undated event of a sequential archive is read when the call has released its decoder, which decodes that archive once more. The archive's test now has zstd too.

**Failed attempt.** Letting a filter scan a JSON object past the limit again was tried, and [undone](bug-1122-index-misses-excess-value.md) because the index did not agree. Lifting the limit would take hundreds of MB for one line.

**Notice.** The index and the scan cache now mark a chunk that has such an event, and each result whose window overlaps it has a notice. That does not fix the count. A gap for the whole chunk was rejected, since it would make unrelated queries `partial`. Test: `values_past_the_field_limit_have_one_count_and_a_notice_with_and_without_the_index`.

**Gap.** After a selection, the marked chunks are read. An event is a gap only if a lost value can change the filter's result, or is one that the aggregate needs. Each query whose window overlaps such a chunk reads it once. Tests: `the_field_limit_is_a_gap_only_for_a_filter_that_it_can_affect` and `a_result_that_lacks_an_ambiguous_or_excess_value_is_partial`.
