# Bug 1407: during an upgrade, an agent of an earlier release keeps its wrong answers, without a flag

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** An agent of 0.3.0 gives PHP's parse error no level, and the result is `complete` without it.
- **Cause.** Each agent answers with its own release's rules, and the result does not say so.
- **Status.** Open. A notice whenever an old agent takes part was proposed. No attempt at a fix is recorded.
- **Test.** `recorded/old_agent_keeps_wrong_answer.py` is expected to fail.
