# Bug 1038: `[object Object]` joined requests

**Found by** the independent test of answers, run by a model.

**Symptom.** Unrelated requests with that request ID were a `certain` match of `times 2`. An ID of random letters kept its brackets.

**Cause.** A word with `j` counted as random letters. Only text with a digit was unwrapped.

**Fix.** `object` is a placeholder. Brackets are removed from any value that is an ID with them.

**Test.** `a_printed_object_is_no_id_and_random_letters_lose_their_brackets`.

**Cost.** None.
