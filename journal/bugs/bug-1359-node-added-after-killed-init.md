# Bug 1359: after a killed first `init`, `node add` used no defaults

- **Found by** a model that followed up the leads of the independent tests. It killed `init` at each of its writes, renames and links. `user add` worked after each, once the authority existed.
- **Symptom.** Without a second `init`, `node add` wrote a config that lacked the `[defaults]`, with their sources and groups.
- **Cause.** An absent `defaults.toml` counted as empty, except in a restored directory.
- **Fix.** Every release's `init` writes that file, so `node add` asks for `init` whenever it is absent.
- **Test.** `operations::outdated_state::node_is_not_added_before_the_first_init_has_written_the_defaults`.
- **Cost and attempts.** None.
