# Bugs in the operator's tools (f0cb4ee)

Each script imports `cluster_support.py` from this directory. Each exited with 1 in 2 of 2 runs, and with 0 in one `--control` run.
Causes were read from the code. Paths start at crates/.

## 1. After a restore, `node add` silently omits `[defaults]`, including access groups
- Priority 2. Promises: A6, S8, B3; operations.md ("The node gets the `[defaults]`"). Script: `node_add_after_restore_drops_defaults.py`.
- Trigger: restore the documented backup, run `node pull`, then `node add --source` before `init`. The docs say to run `init`, and that "until then" `node` refuses to run.
- Observed: exit 0 and no warning. The default sources are not read (`complete`, 0 lines), and a user of `default` reads a `payments` file that `--source` also matches.
- Cause: insitu/src/deployment.rs, `read_optional_file`, takes an absent `defaults.toml` for empty.

## 2. A retired node is `excluded` from a window that has its lines
- Priority 3. Promises: C6, B1. The behavior matches C14 as written. Script: `retired_node_with_future_lines_is_excluded.py`.
- Trigger: a node's lines are dated 2 hours ahead, as with a wrong zone, and the window starts after its retirement.
- Observed: 10 lines before `node retire`; then 0, `complete`, exit 0.
- Cause: insitu/src/commands/node.rs:126-127 records no newest log time, so the gap (cluster/src/engine/manifest.rs:693) ends at the operator's clock.

## 3. `generate --live` overwrites existing logs
- Priority 3: the trigger is contrived. Promise: A21. Script: `generate_live_overwrites_rotation.py`.
- Trigger: a file has the name of a later rotation, such as `gateway.log-1799462158`, and no live file exists.
- Cause: generator/src/files.rs:263 renames without `RENAME_NOREPLACE`.

## 4. `local` drops a known node whose directory is a broken symlink
- Priority 3: it warns on stderr at the start. Promises: B1, L19. Script: `local_drops_node_with_broken_symlink.py`.
- Trigger: a second start with the same `--state`, while the symlink's target is absent.
- Observed: the node's state is deleted, and results are `complete` without naming it.
- Cause: insitu/src/local_cluster/directories.rs skips the link, and local_cluster.rs:96 removes the state.

## 5. With one node down, a revoked user's error does not name the revocation
- Priority 3. Promise: none exactly; C7 is the nearest. Script: `revoked_user_error_names_unreachable_node.py`.
- Trigger: `user revoke`, and one of three nodes is stopped.
- Observed: only "no coordinator is available: c: unreachable", although two nodes run. Access is refused correctly.
- Cause: not traced; probably cluster/src/client/failover.rs reports only the last error.

## 6. `limits.network_cores` is joined, not overridden (a lead of bugs/README.md)
- Priority 3. Promise: A1. Script: `network_cores_are_joined.py`.
- Trigger: `[0]` in the defaults and `[1]` in the node give `[0, 1]`.
- Cause: insitu/src/config/mod.rs:57 appends every array.
