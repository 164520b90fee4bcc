# Bug 2104: a cut last line invented a trace

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A writer's buffer ended within a trace ID, and the prefix was a `certain` match of an absence.
- **Cause.** A value that reaches the end of the file was taken for whole.
- **Fix.** The profile has the length of the file's hex IDs, if they have one. A shorter ID at the end of an unterminated line is no ID. One of 16 digits may be a whole 64-bit ID, so it is undecided.
- **Rejected.** A mark for every length would give each idle, buffered log a `possible` trace that never ran.
- **Cost.** IDs of varying length, and those that are not hex, can still be cut.
- **Tests.** `id_that_the_end_of_a_file_cuts_names_no_trace`, and the script.
