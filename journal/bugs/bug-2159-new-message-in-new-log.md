# 2159: a new message in a new log was not listed

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** After a deployment, the cause was not among the 8 messages.
- **Cause.** The page asked for new templates without `possible`.
- **Fix.** It asks with it, and lists those as `new?`, after the `new` ones, or as `rare`.
- **Cost.** If a deployment has deleted the old logs, routine messages are `new?` too.
- **Tests.** crates/server/tests/new-messages.test.js.
