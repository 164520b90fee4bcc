# 1716. `keep-pod-logs` replaces a kept rotation when a static pod returns

- **Found by** the independent test of log sources, run by a model.
- **Symptom.** A static pod's last write was in the second of its last rotation. After its next run, 3 of 4 lines were kept.
- **Cause.** The earlier `0.log` was renamed to `0.log.MTIME`, whether or not that name was free. A later run's rotation with a kept one's name replaced it too.
- **Fix.** Every move uses `RENAME_NOREPLACE`. A file whose name is taken, plain or compressed, gets the next free second, which keeps the order of the names.
- **Cost.** None.
- **Test.** `runs_of_a_static_pod_with_equal_names_and_times_are_all_kept` in crates/insitu/src/kubernetes/kept_logs.rs: all 64 sequences of three runs with colliding names.
