# Bug 1146: a newer installed inventory made an isolated node ready

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** An added node behind a firewall got a newer `inventory.signed` and was restarted. It was ready, and `complete` results omitted it.
- **Cause.** Fix 1116 still stored an unconfirmed inventory that came from the installed file or from a user, and a start takes a stored one for confirmed.
- **Fix.** Only a confirmed inventory is stored.
- **Test.** `restart_does_not_confirm_an_installed_or_delivered_inventory` in crates/trust/tests/trust_store.rs. Two tests of stored inventories there now confirm theirs first. The transport test of a delivered inventory now delivers it as `node publish` does, under the name of the authority.
- **Cost.** An unconfirmed node forgets a user's inventory when it restarts. It coordinates nothing in either case.
