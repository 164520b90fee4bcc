# Bug 504: xz memory

- **Found by** the independent test of rotation, run by a model.
- **Symptom.** Searches of four xz logs took an agent to 1.5 GB.
- **Cause.** liblzma allocates with glibc, whose arenas keep freed dictionaries once its dynamic mmap threshold has risen.
- **Fix.** The threshold is fixed at 256 KiB.
- **Test.** `scheduling::freed_xz_dictionaries_do_not_accumulate`, which peaked at 913 MB before.
- **Cost.** Each decoder faults its window in again; not measured.
