# While one agent runs 0.4.0, concurrent patterns do not wait for link memory

- **Found by** the independent test of the fixes to the limits, run by a model.
- **Symptom.** Two of three queries with 1.2 million linked IDs were `truncated` within 2 s.
- **Cause.** The fix of 1683 moved the wait to the coordinator, which can request it only at feature level 4.
- **Fix.** Below that level, a node waits by itself as in 0.4.0, for up to a quarter of the timeout.
- **Cost.** Until the upgrade ends, two queries can wait for each other for that long.
- **Test.** `limits/mixed_fleet_does_not_wait_for_link_memory.py` in tests/reproductions.
