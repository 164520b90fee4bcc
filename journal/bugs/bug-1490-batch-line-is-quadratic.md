# A line with many trace IDs costs quadratic time

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** With one line of 60,000 trace IDs, `--by first_error.service` reached its timeout, and the node used a core for 26 s more.
- **Cause.** For each of its traces, the line's facts were computed, its text was copied and matched against the steps, its IDs were counted, and its outline searched the text.
  Nothing checked for a cancellation within an event.
- **Fix.** Each of those happens once for an event. Visitors borrow the line for all but its last trace, and the leaf yields and checks for a cancellation after each.
- **Left.** `compare` still collects a sampled trace's features from the whole line, but stops with its query.
- **Test.** `line_with_many_trace_ids_is_read_once_for_all_of_them` in crates/insitu/tests/end_to_end/join_limits.rs.
