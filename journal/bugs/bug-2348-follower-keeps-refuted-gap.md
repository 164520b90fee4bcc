# Bug 2348: a follower kept the gap of a burst that journald had accepted

- **Found by** the independent test of times and lost logs, run by a model.
- **Symptom.** A search was `complete`, and a follower of the same logs ended `partial`.
- **Cause.** The client kept each `unreadable` gap that starts inside the window, although the unit's next message refutes that of the rate limit.
- **Fix.** While its interval lasts, such a gap is dropped if a whole poll lacks it and reports no deleted or unreadable log at that time. A poll that has it after the interval makes it permanent.
- **Cost.** The client recognises the gap by the words of its detail, which needs no new message. The notice is still sent while the gap stands.
- **Tests.** The script, and `refuted_suppression_gap_ends_unless_its_file_is_lost`.
