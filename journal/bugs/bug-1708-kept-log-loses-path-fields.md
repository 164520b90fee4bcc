# Bug 1708: a kept log loses the fields and the service of its source's `path_pattern`

- **Found by** the independent test of sources, run by a model.
- **Symptom.** After a pod was deleted, `team:shop` and `service:payment` found none of its 10 kept lines, as `complete`.
- **Cause.** `path_pattern` saw the path below `.insitu-kept`.
- **Fix.** It sees the original path.
- **Test.** `sources/kept_log_loses_path_pattern_fields.py`.
