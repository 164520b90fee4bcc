# Bug 1051: a file of the repeated hour's first pass was an hour late

**Found by** the independent test of answers, run by a model. The fix of bug 616 caused it, and no release had it.

**Symptom.** An hourly archive with the modification time of its compression had an exact 0 of 120 lines in its hour. So had a log beside a rotation that an old worker still wrote to.

**Cause.** Any other file's modification time near the second reading counted as the rotation.

**Fix.** The file must also have no step back of its own, and must not end after its modification time. If the other file is compressed, its last line must be near the second reading too.

**Test.** `a_compression_or_an_overlapping_rotation_moves_no_file_to_the_second_pass`.

**Cost.** For such a file, an agent reads up to its first hour and the previous archive once.
