# Bug 1148: a null breaks the pairing of parallel arrays

**Found by** the independent test of the changes, run by a model. **It is open.**

**Symptom.** `--by item.sku --value item.price` gives 21 to each SKU of `"sku":["a","b","c"],"price":[1,null,20]`. In `Order(price=21, items=[Item(sku=a, price=1), Item(sku=b, price=20)])`, it gives 21 to `a`.

**Cause.** A null is no field, so the arrays seem to have other lengths. The pairs of a text line have no nesting.

**Not tried.** Each field would need its index and its array's length, and the index would have to treat `[null,5]` as an array. The text line equals one whose elements start with their price and whose last lacks its SKU.

**Test.** `known_issue_1148_summed_array_with_a_null_is_paired`.
