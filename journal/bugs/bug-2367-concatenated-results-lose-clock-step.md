# Bug 2367: `--from` forgets a node's clock steps if the file has results of two coordinators

- **Found by** the independent test of saved results and durations, run by a model.
- **Symptom.** Two saved results each had 20 matches of `times 2 within 2s` across a step of 3 s. Their concatenation had 0, as `complete`.
- **Cause.** `ResultClocks::merge` dropped all clock data of results from two coordinators.
- **Fix.** Only the offsets refer to a coordinator, so steps and slews stay.
- **Test.** `network/concatenated_results_lose_clock_step.py`.
