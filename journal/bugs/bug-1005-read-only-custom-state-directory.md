# Bug 1005: the unit made a custom state directory read-only

**Found by** a model that followed up the leads of the independent tests.

**Symptom.** By the documentation of `ProtectSystem=strict`, an agent with another `state_directory` or `index.directory` can write to neither. No doc said so. The test machine runs no systemd, so this was not observed.

**Cause.** Only `StateDirectory=insitu` is exempt.

**Fix.** The playbook writes a drop-in with `ReadWritePaths=` for both directories. For an installation by hand, the manual and the agent's warning name that setting.

**Test.** `configured_directories_are_writable_in_the_unit` checks the drop-in that the agent is restarted with.

**Cost and attempts.** `ProtectSystem=full` would need no setting, but would no longer make the logs read-only. An installation by hand still needs the step.

**What is left.** systemd builds the mounts before the agent can read its config, so only a drop-in or a generator can name the directory. A generator runs only at a reload, which is a step too. It was not written, since no systemd was available to test it. Test: `known_issue_1005_custom_state_directory_needs_no_drop_in`, which only reads the packaging files.
