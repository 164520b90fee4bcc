# Bug 1186: equal runs without a final newline count once

- **Found by** the independent test of ordinary hosts, run by a model.
- **Symptom.** Seven daily files with the same reply from `curl` gave one line.
- **Cause.** Short text that ends within a line was always the start of a copy.
- **Fix.** If both files are short, undated and end within a line, a copy needs the same evidence as for whole lines.
- **Test.** `equal_runs_without_a_final_newline_each_count` in crates/logfiles/tests/files/undated.rs.
