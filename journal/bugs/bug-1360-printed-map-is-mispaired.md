# Bug 1360: the records of a printed map were mispaired

**Found by** the independent test of the clients, run by a model.

**Symptom.** In `Order(price=21, items={x=Item(sku=a, price=1), …})`, each SKU had the previous price.

**Cause.** Only `[` opened a collection of records.

**Fix.** So does `={`, outside of a record.

**Test.** `records_of_a_printed_map_stay_paired`.

**Cost and attempts.** None.
