# Bug 1267: `--follow` did not name a lost node beside three others

- **Found by** the independent test of the clients, run by a model.
- **Cause.** Its message names the first three missing nodes of the inventory.
- **Fix.** Those that have just gone missing come first.
- **Test.** `follow::node_that_goes_missing_is_named_among_many_missing_ones`.
