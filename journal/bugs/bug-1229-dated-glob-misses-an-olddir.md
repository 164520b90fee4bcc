# Bug 1229: `app-*.log` lost its only file to an `olddir`

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** The only dated file moved to `attic/`, and the result was empty and `complete`, as in f0cb4ee.
- **Cause.** The fix of 1217 matched the glob against the stream's name, `app.log`.
- **Fix.** The names of the stream's files count too.
- **Test.** `discovery::the_first_dated_file_in_an_olddir_is_read`.
