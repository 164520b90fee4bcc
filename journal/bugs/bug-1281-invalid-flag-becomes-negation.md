# Bug 1281: a short flag with an invalid value became a negated word

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `search failed -fC3`, `-C2000`, `-n10k` and `-ojson` exited with 0 and ignored the flag.
- **Cause.** `is_negation` took almost any error of the argument parser as proof of a negation.
- **Fix.** `-n` or `-C` with a number, and `-o` with the name of a common output format, are always flags, so the parser reports the error.
- **Test.** `short_flag_with_an_invalid_value_is_no_negation`.
- **Rejected.** Any value that starts with a digit, and any value after `-o`: `-n8n`, `-o365` and `-orders` are negations. Other words are ambiguous, and stay negations.
