# Bug 1524: with the index, a comparison missed the numbers of a list that starts with a letter

- **Found by** the independent test of storage, run by a model.
- **Symptom.** `ports>60000` counted 0 of 810 values such as `tcp:41234, 62345`.
- **Cause.** The index ruled out each template that does not start like a number. A list of addresses starts with any element that has a colon.
- **Fix.** The template's test has that case too.
- **Test.** `comparisons_with_each_form_of_list_give_one_answer` in the store's `equivalence`.
