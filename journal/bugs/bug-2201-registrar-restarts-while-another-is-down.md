# Bug 2201: if one of three registrars restarts while another is down, all results are `partial` until that one returns

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** The restarted registrar does not vote, and results are `partial`. It was the second half of the record of [bug 1435](bug-1435-node-without-state.md).
- **Cause.** It cannot tell its disk from an old one, and only the third registrar may have the last change.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `known_issue_2201_registrar_votes_after_a_restart_while_another_is_down` is expected to fail.
