# Bug 502: One trace of millions of lines exhausted memory

Found by the independent test of overload, run by a model.

**Symptom.** 8 million lines of one trace took its owner to 1.1 GB, and the coordinator to 818 MB.

**Cause.** A hash range cannot split a trace, so it was decoded whole. `FetchStepEvents` had only a limit for each node.

**Fix.** An owner thins a range past 524,288 tuples, keeping each trace's steps and match time. A thinned trace matches if the subset proves it, and is otherwise undecided. An owner receives at most its working memory, and a sender past that is lost with `budget`. The nodes share one limit on step events.

**Test.** Simulation: `owner_decodes_a_bounded_part_of_a_hot_trace` and `owner_stops_pulling_a_partition_that_exceeds_its_memory`. The limit on step events has no test in the repository.

**Cost.** Such a trace can no longer be refuted. Relays have no byte limit of their own yet.
