# Bug 2863: an INFO access line absorbed a printed exception

- **Found by** the independent test of log layouts, run by a model.
- **Symptom.** `level:error` missed an exception after an access line with a parenthesis in its URL, or with a reason phrase.
- **Cause.** The fix of 2670 accepted only access lines whose path, protocol and status were adjacent words.
- **Fix.** The earlier rule is restored, with one exception for the [sentences of 2670](bug-2670-mentioned-request-loses-stack-trace.md). An unquoted access line in that form, such as `GET / HTTP/1.1 returned 500 after 3 ms`, still keeps an exception, as in 0.4.0.
- **Test.** `on-call/access_record_absorbs_printed_exception.py`.
