# Bug 1342: `--value` added a repeated value again

**Found by** the independent test of the clients, run by a model.

**Symptom.** `charge failed amount=5` summed to 15 if its exception and `Caused by` repeated the pair. A JSON key that was written twice summed to 10.

**Cause.** Every later field of one name counts as an array element.

**Fix.** A pair in an exception's line is left out if it repeats one of an earlier line (see bug 1378).

**Second fix.** pino repeats a binding as `"a":5,"a":5`, and slog writes the prices of two items in the same way. Such a sum now has an `ambiguous` gap. Neither the parsed fields nor the index tell that from `"a":[5,5]`,
so only the events with equal summands are read, and their bytes show whether the key repeats. A bit in each field would have cost every line of every log.

**Tests.** `pair_that_an_exception_repeats_is_summed_once` and `a_repeated_key_with_one_value_is_a_gap_for_its_sum`.

**Third fix.** A message such as `charge amount=5 failed: declined amount=5` has the same gap. Flagging every equal pair also flagged `sku=a price=1 sku=b price=1`, which is a documented list of items,
so a message in which another pair has several values stays exact.
