# Bug 1148: a null broke the pairing of parallel arrays

**Found by** the independent test of the changes, run by a model.

**Symptom.** `--by item.sku --value item.price` gave 21 to each SKU of `"sku":["a","b","c"],"price":[1,null,20]`. In `Order(price=21, items=[Item(sku=a, price=1), Item(sku=b, price=20)])`, it gave 21 to `a`.

**Cause.** A null is no field, so the arrays seemed to have other lengths. The pairs of a text line have no nesting.

**Fix.** An event lists its scalar arrays that have a null, with their lengths and indexes, and the index marks their fields as elements. If a summed name occurs both inside and outside a printed list of bracketed records, the brackets decide, and the outer values are one more element.

**Tests.** `summed_array_with_a_null_is_paired` and `summed_name_outside_a_printed_list_belongs_to_none_of_its_records`.

**Attempts.** At first the index still answered for a list of one record, where only the summed name repeats. The test caught that.

**Cost.** An event with such an array has no skeleton. A grouped sum of a repeated field always reads the log. The parser version is raised.
