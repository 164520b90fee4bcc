# Bug 2795: after an upgrade, a renamed service lacked the gap of a deleted log

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** A rotation of a static pod's log or of a CSV log was deleted under 0.4.0. After the upgrade, `service:etcd` or `service:jobs` gave 100 of 150 lines, as `complete`.
- **Cause.** The fixes of bugs 1781 and 1782 renamed these services, and the records of deleted logs keep the old names. By the code, any change of a service's name has that effect.
- **Fix.** That change was undone. No release had it.
- **Cost.** [Bugs 1781 and 1782](bug-1781-default-services.md) are open again.
- **Test.** `traces/upgrade_hides_deleted_gap_of_renamed_service.py`, also with `--csv`. It filters on the name that the tested build gives the remaining lines, so it also covers a later renaming.
