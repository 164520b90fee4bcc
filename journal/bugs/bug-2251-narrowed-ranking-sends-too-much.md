# Bug 2251: a ranking by duration that a limit narrows sends over twice the bytes of a query for its range: 5.4 GB for a million traces on 128 machines

- **Found by:** not recorded.
- **Symptom.** A ranking that a limit narrows sends over twice the bytes that its range needs.
- **Cause.** The doubled bytes were not investigated. The shorter ranges and the links of the whole window take time that the longest range then lacks.
- **Status.** Open. A `graph`, which was part of this bug, now links only its sample. No attempt for a ranking is recorded. See [real-machines.md](../design/real-machines.md).
- **Test.** `known_issue_2251_narrowed_ranking_sends_little_more_than_its_range_needs` is expected to fail.
