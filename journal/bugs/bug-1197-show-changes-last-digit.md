# Bug 1197: `show` changed the last digit of a number

- **Found by** the independent test of the interfaces, run by a model. A saved `max` of 63.800000000000004 was shown as 63.8.
- **Cause.** By default, serde_json does not parse every number to the nearest float.
- **Fix.** Its feature `float_roundtrip`.
- **Test.** `output::show_keeps_the_last_digit_of_a_number`.
