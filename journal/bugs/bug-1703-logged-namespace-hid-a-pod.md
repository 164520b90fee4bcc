# Bug 1703: a logged `namespace` hid a pod's own

- **Found by** the independent test of sources, run by a model.
- **Symptom.** A controller that logs the `namespace` and `pod` of its object left its own `namespace:`, as `complete`.
- **Cause.** An event's field hid the path's.
- **Fix.** In a container's envelope such a field now counts like a pair in a message: a filter matches both values, and `--by` takes the path's. Letting the path win alone would have ended the filters on the logged value that work in 0.4.0. The groups of `path_pattern` stay labels, which a field overrides.
- **Cost.** Each index is built again.
- **Test.** `sources/logged_namespace_hides_pod_lines.py`.
- **Fixed with it:** [1704](bug-1704-container-named-backup.md), [1708](bug-1708-kept-log-loses-path-fields.md), [1711](bug-1711-long-deployment-name.md).
