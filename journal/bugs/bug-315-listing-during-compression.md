# Bug 315: listing during compression

- **Found by** the independent test of log files, run by a model.
- **Symptom.** 42 of 11,150 listings had neither `app-N.log` nor its archive.
- **Cause.** The archive joined `app.log` after that stream had been accepted. Also, a stream that appeared after the third attempt was ignored, even if the file of a failed stream had moved there.
- **Fix.** The files of a failed observation are followed into any stream, by inode or by the name of their archive, and that stream is observed again. An earlier attempt followed streams with derived names instead: 6 of 2,213 results still lacked a line, and 757 were partial.
- **Test.** `file_that_log4j_renames_and_compresses_is_observed` in crates/logfiles/src/consistency/tests.rs.
