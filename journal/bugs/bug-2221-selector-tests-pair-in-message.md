# Bug 2221: a stream selector also tests a pair in the message

- **Found by** the test of Loki's clients.
- **Symptom.** `{namespace="billing"}` finds `reconciled namespace=billing` in a pod of `shop`. Its entry has the right label, `shop`.
- **Cause.** A selector becomes a filter on the field, which matches the source's label and the message's pairs alike. No filter on that field can tell the two apart.
- **Status.** Open. Two fixes were considered, and neither was built.
  - The computed label `Origin::Field` has the right value. But no index or rollup decides it, so each count of a dashboard would parse every line, and agents of 0.4.0 would be missing from every query.
  - Left to try: a variant of `Target::Named` that ignores those pairs where the source has the label, as `is_aggregated` does. `Target::find_value`, the index's `OutcomeCode` and `BlockFacts`, and the tail's rows need it.
    `serve` would send it only to a fleet of feature level 4.
