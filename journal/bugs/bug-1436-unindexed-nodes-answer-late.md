# Bug 1436: with unindexed nodes, only 52 to 79% of final answers come within 30 s, against the target of 95%

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** The benchmarks on many machines miss that target.
- **Cause.** Not recorded, beyond that those nodes must scan their logs.
- **Status.** Open. Storing each file's time bounds, and pausing scans, were proposed. No attempt at a fix is recorded.
- **Test.** None: a speed target, which the benchmarks measure on many machines.
