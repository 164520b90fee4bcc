# Bug 901: only the first match of `--extract`

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `values`, `--by`, `--value`, `--distinct` and `--fields` omitted later matches, which filters found.
- **Cause.** `list_elements` had further elements only for logged fields.
- **Fix.** The matches of a regex are the elements of an array, so its groups stay paired as in bug 107. A logged field or a pair in the message that repeats a match is left out, or `took=(?<took>\d+)` would be summed twice.
- **Test.** `group_values::every_match_of_an_extract_counts_and_its_groups_stay_paired`.
- **Cost.** The regex runs over the whole message.
