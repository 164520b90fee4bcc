# Bug 811: a restore while no agent answers (open)

- **Found by** the independent review of documented limits, run by a model.
- **Symptom.** A restored directory signs a conflicting inventory if no agent answers. Results are then flagged.
- **Cause.** A whole backup cannot be told from a current directory without asking an agent.
- **Fix.** None. Refusing every change while no agent answers would prevent a fleet's first start, and its repair when all nodes are down.
- **Test.** `known_issue_811_restored_directory_forks_the_inventory_while_no_agent_answers` in crates/insitu/tests/end_to_end/operations/replaced_files.rs, expected to fail.
