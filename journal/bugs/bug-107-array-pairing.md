# Bug 107: mispaired array members

- **Found by** the independent code review, run by a model.
- **Symptom.** `stats --by items.sku --value items.price` gave one object's price to another if a member was absent, null or nested. `--distinct` was never paired, and independent arrays of one length were.
- **Cause.** The parser kept no element index, so equal lengths and a common name prefix stood for "the same objects".
- **Fix.** Each field has two bytes that say how deep in arrays it lies, and how much of that path it shares with the previous field. An aggregate takes at most one element of each array for a combination.
  A path in each field would have made fields 40% larger. The index only marks a field as being in an array.
- **Test.** `group_values::members_are_paired_only_within_one_array_element`. The model's test of pairing now states its elements' paths, and expects the same sums.
- **Cost.** An aggregate of two fields in arrays reads the log.
