# Bug 2307: `/ready` was 503 for a listed node

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** It lasted from a change of the address to another name of the machine until the new files were installed.
- **Cause.** The roster's address and the installed one were compared as text.
- **Fix.** If they differ, `/ready` resolves both, and accepts a common socket address.
- **Cost.** Two lookups of at most 1 s in total for each such request. An address on another interface of the machine still counts as a move.
- **Tests.** `operations/listed_node_is_not_ready_after_address_edit.py`.
