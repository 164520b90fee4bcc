# Bug 1342: `--value` added a repeated value again

**Found by** the independent test of the clients, run by a model.

**Symptom.** `charge failed amount=5` summed to 15 if its exception and `Caused by` repeated the pair. A JSON key that was written twice summed to 10.

**Cause.** Every later field of one name counts as an array element.

**Fix.** A pair in an exception's line is left out if it repeats one of an earlier line (see bug 1378).

**Test.** `pair_that_an_exception_repeats_is_summed_once`, and `known_issue_1342_repeated_json_key_is_summed_once` for the rest.

**Cost and attempts.** The repeated key stays open, with no code tried: neither the parsed fields nor the index tell `"a":5,"a":5` from `"a":[5,5]`, and slog writes the prices of two items in the same way.
