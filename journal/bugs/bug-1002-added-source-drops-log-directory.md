# Bug 1002: `node add --source` dropped the logs of `log_directory`

**Found by** a model that followed up the leads of the independent tests.

**Symptom.** With only `log_directory` in `[defaults]`, a node that was added with `--source` and a glob elsewhere read that glob alone, and was `complete`.

**Cause.** `log_directory` is a source only while a node has no other.

**Fix.** If the node has no other source and no glob starts in that directory, `node add` writes the implicit source out. `init` warns of a node whose `log_directory` no source uses.

**Test.** `added_source_replaces_log_directory_only_if_it_selects_from_it` and `init_names_a_node_whose_log_directory_is_unused`.

**Cost and attempts.** Adding the source in `init` too was rejected. An existing inventory may set `log_directory = "/var/log"` as the base of other nodes' relative globs, and an upgrade would then expose all of it.
