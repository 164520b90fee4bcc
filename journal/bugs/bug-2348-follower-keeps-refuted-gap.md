# Bug 2348: a follower keeps the gap of a burst that journald has accepted

- **Found by** the independent test of times and lost logs, run by a model.
- **Symptom.** A search was `complete`, and a follower of the same logs ended `partial`.
- **Cause.** The client keeps each `unreadable` gap that starts inside the window, although the unit's next message refutes that of the rate limit.
- **Tried and undone.** While its interval lasted, such a gap was dropped if a whole poll lacked it and reported no deleted or unreadable log at that time. A poll also lacks it if a restarted agent judges the burst by a raised limit, so a real loss ended `complete` ([bug 2797](bug-2797-follower-drops-real-loss.md)). A needless gap is the lesser fault. A fix needs the agent to state the refutation.
- **Status.** Open. `sources/follower_keeps_refuted_suppression_gap.py` is expected to fail.
