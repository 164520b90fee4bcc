# Bug 1114: parallel arrays inside an element were summed crosswise

**Found by** the independent test of restores, run by a model. No release had it.

**Symptom.** `orders:[{sku:[a,b], price:[1,20]}]` gave 21 to each SKU, and so did `--by item.price --value item.price` to each price.

**Cause.** The fix of bug 1042 paired only different arrays outside of other arrays.

**Fix.** Scalar arrays are paired after their paths are known, if those are equal.

**Test.** `summed_array_is_paired_inside_an_element_and_with_itself`.
