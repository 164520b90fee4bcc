# Bug 1431: an overloaded agent raises a log writer's p99 latency 1.19 times, against the target of 1.1

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** The writer's p99 latency is 1.19 times as high, and it wakes 1.2 to 1.4 times later.
- **Cause.** Not confirmed. The review suspected an indexer thread at normal priority: see [final-answers.md](../design/final-answers.md).
- **Status.** Open. Capping that thread's share was proposed. No attempt at a fix is recorded.
- **Test.** None: a speed target, which the `host` benchmark measures.
