# Bug 1076: a long join on the coordinator counted as no progress

- **Found by** the independent test of resumed exports, run by a model.
- **Cause.** Since the fix of 515 the client interrupts an export without progress, and this join reported none.
- **Fix.** It reports progress, as one on owners does.
- **Test.** The simulation's `long_join_on_the_coordinator_is_progress_of_an_export`.
