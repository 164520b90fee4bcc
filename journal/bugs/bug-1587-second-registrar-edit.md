# Bug 1587: two changes of the registrars gave a roster that nobody could load

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After two `init` runs and one `node publish`, every snapshot was "not signed by a majority".
- **Cause.** `former_registrars` came from the directory, and the votes from the fleet.
- **Fix.** `init` takes them from the running fleet's roster, and a proposer refuses a charter that does not name the voters. Another `init` repairs such a directory.
- **Cost.** `init` fetches the roster, for up to 4 s without a majority. A proposer of 0.4.0 does not refuse.
- **Tests.** `change_of_the_registrars_must_name_those_that_vote_for_it`, and `operations/second_registrar_edit_invalidates_roster.py`.
