# Bug 1153: a resumed summary counted no `certain` match among 384

- **Found by** the independent recorded fault run, by a model, in an export of absences.
- **Cause.** The first coordinator had no gap, and proved its absences. The next had one, and its summary counted every match as `possible`.
- **Fix.** The client moves `count.certain` by the least that makes it agree with the records.
- **Test.** `resumption::resumed_export_counts_the_certain_matches_of_its_first_coordinator`.
