# Bug 1194: a Brotli web asset is a gap

- **Found by** the independent test of ordinary hosts, run by a model.
- **Symptom.** `main.js.br` in a directory source made its node `partial`.
- **Cause.** Each binary file with that extension counted as a log in an unsupported format.
- **Fix.** One with the extension of a script, style sheet, page, image or font before it is skipped as binary.
- **Test.** `a_brotli_web_asset_in_a_directory_source_is_no_problem` in crates/logfiles/tests/files/names.rs.
