# Bug 1251: `--follow` of a `path:` lost lines at each rotation

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `search path:*/access.log --follow` printed about 1,120 of 1,200 lines across three rotations, as `complete`.
- **Cause.** Each poll tested the present name, so the lines since the last poll left the filter with their file. Under `not path:…`, the rotation's lines entered it.
- **Failed.** Testing a rotation under its stream's path needed no state, but caused bug 1294 and left bug 1295.
- **Fix.** A node tests each file under the path at which the follower first saw it. See bug 1294. An agent of an earlier release does not.
- **Test.** `follow::path_filter_follows_a_log_across_its_rotation`.
