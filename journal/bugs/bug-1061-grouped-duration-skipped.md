# Bug 1061: a comparison skipped `12,250ms` and `amount_paid=12,250`

**Found by** the independent test of answers, run by a model.

**Symptom.** `took>900ms` found 1 of 3 lines, and `--value` summed only values under 1,000.

**Cause.** Only numbers without a unit lost their commas, and `paid` ends with `id`.

**Fix.** Durations lose them too, and ten usual words are exempt from the rule for codes. `1,250s` and, since bug 1123, `12,250ms` may have a decimal comma, so it is ambiguous as in [bug 622](bug-622-grouped-digits.md).

**Test.** `grouped_digits_are_a_number_unless_they_may_be_a_list`.

**Cost.** Such durations are still skipped, with a notice for a comparison.
