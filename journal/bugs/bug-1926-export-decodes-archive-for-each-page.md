# Bug 1926: an export decodes an xz rotation from its start for every page

- **Found by** the independent test of limits, run by a model.
- **Symptom.** 60 MB of log were read 46 times, in 9 s. gzip took 3.2 passes and 1.1 s. The time is quadratic.
- **Cause.** `read_located_lines` opens a new reader for each page of at most 4 MiB, and pages go from the newest line backwards.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `limits/export_decodes_archive_for_each_page.py` is expected to fail.
