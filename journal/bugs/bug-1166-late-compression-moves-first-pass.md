# Bug 1166: late compressions moved an archive to the second pass

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** With a rotation every 20 minutes, each compressed an hour later, archives of the repeated hour's first pass were an hour late. The fix of bug 616 caused it, and no release had it.

**Cause.** The predecessor's time of compression looked like a rotation in the second pass.

**Fix.** The clock goes back only once. If the predecessor is an archive, and the starts of the later files step back, the file is in the first pass.

**Test.** `a_compression_or_an_overlapping_rotation_moves_no_file_to_the_second_pass`, with one more stream.

**Cost.** The heads of the later files of that hour are read once.
