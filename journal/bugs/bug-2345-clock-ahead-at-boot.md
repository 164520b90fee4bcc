# Bug 2345: a clock that started ahead left its node without certain matches

- **Found by** the independent test of the clock fixes, run by a model. It was a regression of 1804's fix.
- **Symptom.** After a clock that had started 2 h ahead was corrected, no match within that node was `certain` for 2 h, and reversed ones were `possible`.
- **Cause.** The run before the step reached back for ever, so every later time seemed to have been shown twice.
- **Fix.** That run starts at the agent's first reading of the clock. I first took the boot, which did not help a machine that had run for longer than the step.
- **Test.** `network/step_back_at_boot_leaves_no_certain_match.py`.
