# Bug 1526: the index of the generator's `realistic` logs takes over 7% on a quiet node

- **Found by** the independent test of storage, run by a model.
- **Symptom.** The index took 8.4% of 141 MB, and 8.2% of 710 MB. The default logs take 4.7%.
- **Cause.** Not examined.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `storage/index_exceeds_size_bound.py` is expected to fail.
