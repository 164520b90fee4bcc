# Bug 1251: `--follow` of a `path:` lost lines at each rotation

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `search path:*/access.log --follow` printed about 1,120 of 1,200 lines across three rotations, as `complete`.
- **Cause.** Each poll tested the present name, so the lines since the last poll left the filter with their file. Under `not path:…`, the rotation's lines entered it.
- **Fix.** A follower's requests test a rotation under its live file's path, unless a `path:` predicate matches only the rotation's own, as `*.log.1`, `*.gz` or a date does. Lines and gaps keep their real paths.
- **Rejected.** Doing so only for files that were rotated since the start. A node does not know when a file was renamed. The first write of its successor changes with an edit or a lost state, which would print an old rotation as late lines.
- **Cost.** A follower's first lines can be from rotations, unlike those of the same search without `--follow`. An agent of an earlier release ignores the option.
- **Test.** `follow::path_filter_follows_a_log_across_its_rotation`.
