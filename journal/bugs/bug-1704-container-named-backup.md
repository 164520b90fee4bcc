# Bug 1704: the rotations of a container named `backup`, `archive` or `old` lose their service and their pod's labels

- **Found by** the independent test of sources, run by a model.
- **Symptom.** `service:postgres` found 10 of 40 lines, as `complete`. The other 30 had the service `0`.
- **Cause.** `is_archive_directory` took the container's directory for an `olddir`, and put its rotations into a stream of its parent.
- **Fix.** A directory in the kubelet's layout is no `olddir`.
- **Test.** `sources/container_named_backup_loses_service.py`.
