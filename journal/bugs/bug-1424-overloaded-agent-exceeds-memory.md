# Bug 1424: an overloaded agent, or one with a slow disk, reached 296 to 404 MiB against the documented 256 MB

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** An agent had 404 MiB under overload, and 337 MB with a slow disk. A later peak was 296 MiB.
- **Cause.** See [saturated-host.md](../design/saturated-host.md) and [waiting-queries.md](../design/waiting-queries.md). Neither case was measured again after its fix.
- **Status.** Open. After the work in [memory-pool.md](../design/memory-pool.md), the largest agent had 230 MB. That is one run, so the bug stays open.
- **Test.** None: seen only in benchmarks on many machines, and not measured since.
