# Bug 110: the index missed a phrase across a Unicode space

**Found by** the independent test of the index, run by a model.

**Symptom.** `"4711 EUR"` found nothing once a line with U+00A0 was indexed.

**Cause.** The parser replaces such spaces, but the event was marked as verbatim, so the prefilter searched its bytes for an ASCII space.

**Fix.** An event with a rewritten value is not verbatim if it has a Unicode space or an escaped color code.

**Test.** `every_value_of_every_layout_gives_one_count`, in crates/storage/tests/store/layouts.rs, with two more lines.
