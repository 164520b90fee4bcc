# Bug 622: a comparison skipped `12,250`

**Found by** the independent test of parsing, run by a model.

**Symptom.** `elapsed_ms>900` found 950, but not 12,250.

**Cause.** The value was no number.

**Fix.** Comparisons and `--value` read commas before groups of three digits as thousands, except in fields of codes and IDs, where `200,404` is a list.

**Test.** `a_comparison_reads_grouped_digits`, in crates/storage/tests/store/prefilters.rs.

**Cost and attempts.** A decimal comma with exactly three digits reads as thousands too, unless the number starts with 0.

**Follow-up,** after the independent test of the fixes, run by a model. The first rule read the list `100,200,400` as one number. Values with only such groups are no numbers again, so `123,456` is still skipped.

**Second follow-up.** Such a value is one number if the field's name is a single quantity, such as `elapsed_ms` or `bytes`. Otherwise it passes a comparison if it does as a number and as a list. If the two readings differ, it fails and the result has a notice. So has `stats --value` if it skips one. No rule can read the rest: `123,456` is the same bytes as one number and as two.

**Tests.** `grouped_digits_are_a_number_unless_they_may_be_a_list` and `a_comparison_that_skips_a_number_like_a_list_has_a_notice`.

**Gap.** The notice stood beside an exact count, and the tuple cache lost it. Its flag cannot set the status, since the index also tests values outside the window and in events that other conditions reject. So if the flag is set, the events with a comma in that field are read, and one is a gap if its two readings give the filter different results, or if it is summed. Only such queries pay for that read. Tests: `an_ambiguous_number_is_a_gap_only_for_a_filter_that_it_can_affect` and `a_result_that_lacks_an_ambiguous_or_excess_value_is_partial`.
