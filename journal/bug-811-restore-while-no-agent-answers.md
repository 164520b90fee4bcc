# Bug 811: a restore while no agent answers

- **Found by** the independent review of documented limits, run by a model.
- **Symptom.** A restored directory signed a conflicting inventory if no agent answered.
- **Cause.** Only an agent could show that a directory is outdated.
- **Fix.** A directory that the marker of bug 969 shows to be a copy signs nothing until an agent has answered, or the operator deletes the marker. It still renews credentials, whose expiry may be why no agent answers.
- **Rejected.** Refusing every change while no agent answers would prevent a fleet's first start.
- **Left.** The restores that the marker does not reveal. Results are then flagged, as before.
- **Test.** `operations::replaced_files::restored_directory_signs_no_inventory_while_no_agent_answers`.
