# The coordinator of `traces --by` holds all owners' aggregates

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** Four `traces --by url` over 500,000 URLs on 56 nodes took their coordinator to 997 MB.
- **Cause.** `gather_from_owners` collected the result of every owner, of up to 8 MiB each, before any was merged, and reserved nothing.
- **Fix.** Each aggregate and list of ungrouped matches is merged when it arrives, under the reservation that `stats` uses.
- **Cost.** A coordinator merges two aggregates of the largest size at a time. A third query repeats its join once it has the memory.
- **Test.** The workload `groups` of crates/insitu/tests/memory_bounds, and `limits/owner_aggregates_exhaust_memory.py` of tests/reproductions.
