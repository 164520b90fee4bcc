# Bug 1775: a certificate's date moves its line to another day

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** A line with `notAfter=Mar  4 09:00:00 2026 GMT` and the next one were at 09:00:00 of the next day, so their window found 0.
- **Cause.** Only the time of day was read, as a column, and its step back of over an hour started the next day.
- **Fix.** A time of day inside the date of a last pair dates nothing.
- **Test.** `cases/time-mentioned-date-certificate-dates-after-pino`. Also a test in `time_choices`.
