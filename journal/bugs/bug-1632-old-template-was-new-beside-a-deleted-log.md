# 1632: `patterns --new-since` listed an old template as new

- **Found by** the independent test of traces, run by a model.
- **Symptom.** The rotation that had the template was deleted, and the template had no mark.
- **Cause.** Only failed nodes and whole deleted streams were a doubt.
- **Fix.** Any deleted log before `--new-since` that may match marks the templates `possibly_old`.
- **Cost.** They are marked whenever retention reaches into the window.
- **Tests.** tests/reproductions/scripts/traces/new_template_unmarked_beside_deleted_gap.py.
