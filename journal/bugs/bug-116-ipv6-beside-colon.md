# Bug 116: an IPv6 network missed an address beside a colon

**Found by** the independent review of the code, run by a model.

**Symptom.** `2001:db8::/32` found 1 of 5 lines, such as `peer:2001:db8::7`.

**Cause.** Every colon counted as a part of the address.

**Fix.** If the whole run is no address, up to two labels before it and two parts after it are dropped, the longest reading first.

**Test.** `an_ipv6_address_is_found_beside_a_label_or_a_port`, in crates/query/tests/language/spellings.rs.

**Cost and attempts.** `2001:db8::7:443` is a valid address, so its last group is not taken for a port.
