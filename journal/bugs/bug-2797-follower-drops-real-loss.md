# Bug 2797: a follower dropped the gap of a real loss

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** journald dropped messages, its limit was raised, and the agent restarted within the limit's interval. The follower ended `complete`.
- **Cause.** The fix of bug 2348 took a poll without the gap for a refutation, also from a restarted agent.
- **Fix.** That change was undone. No release had it.
- **Cost.** [Bug 2348](bug-2348-follower-keeps-refuted-gap.md) is open again.
- **Test.** `sources/raised_limit_refutes_real_loss_of_follower.py`.
