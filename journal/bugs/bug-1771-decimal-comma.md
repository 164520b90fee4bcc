# Bug 1771: numbers with a decimal comma were left out

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `elapsed_ms>1000` missed `2300,75`, as `complete`.
- **Cause.** A comma was only a separator of thousands.
- **Fix.** One comma that groups no thousands is a decimal one in a field that names a quantity. In any other, except codes and IDs, the value may also be a list, and is handled like `123,456`.
- **Cost.** A comparison or sum over a list such as `1,2` is `partial` if the two readings differ. It silently skipped the value before.
- **Tests.** `comma_that_groups_no_thousands_is_a_decimal_one`, and the case.
