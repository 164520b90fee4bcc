# At its timeout, `--by first_error.service` blames the wrong service

- **Found by** the second independent test of the limits, run by a model.
- **Symptom.** The unmarked rows were gateway 80,000 and payment 2,000, in place of payment 320,000 and gateway 80,000.
- **Cause.** The join groups the traces with one error, and the outlines decide the others afterwards. The deadline dropped only the latter, which are those that name a callee.
- **Fix.** The outlines are read newest first, and stop when the remaining time is twice what a join of the finished range needs. That range is joined again, and becomes the result. A round that the deadline cuts is discarded. If that join fails too, or over 500,000 matches need outlines, every row is marked, and the number of unread matches is stated.
- **Cost.** One more join, only at a timeout.
- **Test.** `limits/first_errors_at_timeout_blame_wrong_service.py` in tests/reproductions.
