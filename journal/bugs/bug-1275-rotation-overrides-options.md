# Bug 1275: a rotation's source overrides the live log's options

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** Once an earlier source matched `archive/app.log.1.gz`, `app.log` lost the service and the time zone of its own source.
- **Cause.** A stream had the source of its first file. The scan cache also kept the format of a file that moved to another source.
- **Fix.** Each file has the first source that matches it or reads it as a rotation, unless another spells out its path. The stream stays one, so order and context still cross its files.
- **Test.** `each_file_of_a_stream_has_the_options_of_its_source` in crates/storage/tests/store/file_state.rs.
