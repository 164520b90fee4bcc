# Bug 627: a container line whose pieces were 256 lines apart lost its trace

**Found by** the independent review of the code, run by a model.

**Symptom.** 300 lines of stderr between two pieces of a stdout line split it.

**Cause.** A frame ended after 256 interleaved events.

**Fix.** Later lines are tentative members: the frame takes them if the split line goes on within the size limit of an event.

**Test.** `the_pieces_of_a_container_line_join_across_many_lines_of_the_other_stream`, in crates/formats/tests/formats/whole_records.rs.

**Cost and attempts.** Only raising the limit was rejected: a line that is never finished would make a frame of 16 MiB.
