# Bug 2877: context skips a deleted rotation beside a late line

- **Found by** the independent test of the fixes of holes, scans and link memory, run by a model.
- **Symptom.** `search -C 3` gave lines 58 and 59 as the neighbours of line 120, as `complete`.
- **Cause.** A deleted file is placed by its first timestamp and the older file's modification time, but a stream orders its files by the median of their first times.
- **Status.** Open. Left to try: record each deleted generation's neighbours.
- **Test.** `faults/hole_before_late_line_is_missed.py`.
