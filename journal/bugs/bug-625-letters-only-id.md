# Bug 625: an ID of letters joined nothing

**Found by** the independent test of parsing, run by a model.

**Symptom.** `api_hatumeko` counted as a placeholder.

**Cause.** Beside a separator, every pronounceable run of letters was a word.

**Fix.** An unlisted run of 8 or more letters must also end as English words do.

**Test.** `random_letters_after_a_prefix_are_an_id_and_words_are_none`, in crates/formats/tests/formats/headers.rs.

**Cost and attempts.** The form alone cannot tell all words from IDs. A random ID with such an ending still counts as a word.

**Follow-up,** after the independent test of the fixes, run by a model. The first rule made `cron-backfill` an ID. Now only a short prefix before letters that end in a, i, o, u or v is one, so other pronounceable random IDs still join nothing.

**Second follow-up.** `api_hatumeke` and `job_backfill` have one form, so no rule on the value alone can work. If all request IDs of a file's first lines, and at least three, share a prefix and a length, a value of that form is an ID unless it is a known word. Test: `pronounceable_letters_are_an_id_if_the_other_ids_of_the_file_have_their_form`. Without such lines, the issue is open.

**Closed** by [the profile](../design/id-profile.md), whose sample also supplies the form. Without a form, words that may be random are undecided, as `brave-purple-otter` is. Flagging every unlisted word would flag `checkout-worker` and `not-propagated`, so a known last word or a negation still decides. "A placeholder if most events have it" needs 8 events, because a short file may have only one request. Test: `words_that_may_be_random_are_undecided_unless_the_sample_has_a_form`.
