# `patterns` on long lines fails, and exhausts every coordinator

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** 100 templates whose lines have 3 MB gave "a message exceeds 134217728 bytes", and took all four agents to 697 MB.
- **Cause.** The examples of 500 rows were read in one round with a size of 0, and sent in one message. Both limits counted items.
- **Fix.** Each node gets its share of a page of 4 MiB. If its examples exceed that, it returns their sizes, and the coordinator reads them in pages of bytes, with a reservation for a larger line. `Pass::emit` ends a message at 1 MiB, for every kind of record.
- **Cost.** None for examples of up to 8 KB on average, which still take one round. Longer ones take a round for each 4 MiB. At the timeout, the remaining rows lack their examples, and the result is `truncated`.
- **Test.** The workload `line_size` of crates/insitu/tests/memory_bounds, and `limits/pattern_examples_exhaust_memory.py` of tests/reproductions.
