# Bug 123: a hidden limit on empty partial rows

- **Found by** the independent code review, run by a model.
- **Symptom.** With a missing node and many groups, older buckets had no row, like true zeros. The status was `partial`.
- **Cause.** The limit of 20,000 empty rows was silent.
- **Fix.** The limit is documented, and a notice names the last bucket that it affects. The limit stays, because groups times buckets is unbounded.
- **Test.** `a_notice_says_when_empty_partial_rows_are_left_out` of the model. It fails without the notice.
- **Cost.** None.
