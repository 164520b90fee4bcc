# Bug 1113: duplicate keys were taken for array elements

**Found by** the independent test of restores, run by a model. No release had it.

**Symptom.** `tenant=t user=u user=u tenant=t bytes=5` gave a row without a user, and summed the 5 twice. Members in varying order were mispaired.

**Cause.** The fix of bug 1042 started an element at any repeated name.

**Fix.** Fields with one value in every element are paired by index. Otherwise, fields without any unique value are duplicates, and are not paired. The first attempt left out each field with equal values, which gave `sku=a depot=x sku=c sku=b depot=x` a depot for `c`.

**Test.** `duplicate_keys_and_reordered_members_add_no_element`.

**Cost.** A list with an absent member in which every value repeats is not paired.
