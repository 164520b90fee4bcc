# Bug 1042: repeated pairs and parallel arrays were summed crosswise

- **Found by** the independent test of operations, run by a model.
- **Symptom.** `stats --by sku --value price` gave 21 to both SKUs of `sku=a price=1 sku=b price=20`, as `complete`. So did `item.sku` with `item.price.net`,
  and, since the fix of 107, `{"item":{"sku":["a","b"],"price":[1,20]}}`.
- **Cause.** Each field's elements were inferred alone, from the other names of its direct parent. Scalar arrays had no positions.
- **Fix.** The aggregate's fields are considered together. Those whose values interleave form one array, and a repeated name starts an element. If the names have a common
  dotted parent, its other repeated members delimit elements too. A summed scalar array is paired with those of its parent and length, as before 107.
- **Rejected.** Delimiting by every repeated name of the line: in `Order(id=9, items=[Item(sku=a, id=1, price=1), …])`, the second `id` would part the SKU from its price.
  Pairing two `--by` arrays of one length, which is bug 107.
- **Tests.** `group_values::repeated_pairs_are_paired_whatever_their_names` and `summed_array_is_paired_with_a_sibling_of_its_length`.
- **Cost.** Three inputs stay ambiguous. Sibling arrays may have one length by chance. A field that occurs once, as in `sku=a price=1 sku=b`, is taken for the whole event's.
  Without a common parent, an optional member that precedes its key and is absent from the first element is given to the previous key.
