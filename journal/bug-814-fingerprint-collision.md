# Bug 814: Two IDs with one fingerprint count once

Found by the review of the project's records, run by a model. **It is open.**

**Symptom.** Two keys that were constructed from the cluster's seed gave an exact count of 1. By chance, that happens in 7 of 10 million queries over 5 million traces.

**Cause.** Tuples, filters, links and the index name a trace by 64 bits. Only returned traces are compared by their whole IDs.

**Not tried.** Wider fingerprints change the index and every packed format, and only lower the probability. Comparing whole IDs would read every counted event from the log.

**Why no narrow fix exists.** IDs are longer than fingerprints, so some two have equal tuples. Logs with both, on two nodes, then give the join the same input as logs with
only one, and no node alone can tell the cases apart. An exact count therefore needs the whole ID of every counted trace to reach an owner. The index does not hold them by tuple, nodes of
earlier releases do not send them, and a 128-bit ID would take a tuple from 11 to about 19 bytes.

No width of fingerprint ends this, since a `--key` value may be longer. In a fleet with f0cb4ee no fix is possible, and in any other it is a new index and join protocol.

**Test.** `known_issue_814_keys_with_one_fingerprint_count_once`, which is expected to fail.
