# After a limit has shortened the window, no match of `>` or `and not` is certain

- **Found by** the second independent test of the limits, run by a model.
- **Symptom.** `--certain` counted 0 for a range whose rerun had a million certain matches.
- **Cause.** `has_tuple_gaps` took the later `since` for missing tuples, although that join reads its own lookback and margin.
- **Fix.** A later `since` is no gap in the tuples. The timelines are still not marked whole, as the oracle demands of any result with a gap.
- **Cost.** None.
- **Test.** `narrowed_windows` in the simulation compares the certain count with a rerun's, and `limits/shortened_window_has_no_certain_matches.py` in tests/reproductions.
