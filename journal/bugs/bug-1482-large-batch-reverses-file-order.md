# `then` reverses the lines of one file if they are linked to a large batch

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** A worker's lines were linked to 36,000 traces. `{done} then {loading}` had 36,000 certain matches, although `done` was the last line.
- **Cause.** A tuple's position is its run's plus its index. Linking multiplied a run's position by 256, so a line in more than 256 traces for each of its
  bytes pushed its run's positions past those of the next run.
- **Fix.** Only the tuples of one trace need an order. `resolve_run` gives each part the position of its first event, and splits a part that exceeds its
  range by trace, into runs at that one position. `BatchWriter` concatenates no such run with another.
- **Rejected.** A larger shift only moves the threshold. Ranking the batches on the owner needs every owner upgraded, and a sort in each join.
- **Cost.** A sort of the resolved tuples, for lines in over 256 traces on average.
- **Test.** `linked_order` in crates/join/tests/join.
