# `compare` reserves no memory

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** 16 concurrent comparisons of wide events took both agents past 1.2 GB, with 51 MiB reserved.
- **Cause.** `Operator::measure_output` had a default of 0, which the operators of `compare` had kept. Only a first round reserved its reply.
- **Fix.** `Operator::OUTPUT_SIZE` has no default, and `read_store` does not compile for a measured output. The sample takes the permit of a large aggregate while it is collected, its reply is reserved until it is sent, and the coordinator reserves both sides. A large sample of the matches is pooled before the baseline is read, and is cloned only if a field has two spellings.
- **Cost.** Large comparisons take turns, and one that has found no memory reads its sample again. The limit of 48 MiB now also counts each field's name and table.
- **Test.** The workload `fields` of crates/insitu/tests/memory_bounds, and `limits/concurrent_compares_exhaust_memory.py` of tests/reproductions.
