# Bug 2848: a restored machine erased its gap if it was listed as expected

- **Found by** the independent test of the roster, run by a model.
- **Symptom.** As in [2664](bug-2664-returning-machine-erases-gap.md), with a `node reconcile` while the restored machine booted: no gap, and a false `certain` absence.
- **Cause.** An expected member has no key, for which peers used the hash 0. Its first ping precedes its admission, so they took it for another machine and dropped its list of files.
- **Fix.** An expected member's key counts as unknown, like that of a node which the roster lacks, so the creation time of its state decides.
- **Cost.** None known.
- **Test.** `operations/expected_member_erases_termination_gap.py`.
