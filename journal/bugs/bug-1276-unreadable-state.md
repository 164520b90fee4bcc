# Bug 1276: an unreadable state is overwritten

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** After one run as root, the agent's user could not read `files.state`. The agent started without a message, and a renamed log had lost its access group.
- **Cause.** Any read error counted as an absent file.
- **Fix.** The agent does not start, and names the file.
- **Cost.** The node is missing until the operator corrects the owner.
- **Test.** `unreadable_state_is_refused_and_kept` in crates/logfiles/tests/files/state.rs.
