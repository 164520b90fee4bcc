//! One key for all spellings of a trace ID.

/// The key under which all spellings of `id` (letter case, dashes, a zero high half, a carrier such as
/// `traceparent`) are equal, or `None` if `id` means "no trace".
pub fn normalize_trace_id(_id: &[u8]) -> Option<Vec<u8>> {
    todo!()
}

/// The 64-bit hash of the normalized `id` under the cluster's `seed`. Does not allocate for usual IDs.
pub fn fingerprint_trace_id(_seed: u64, _id: &[u8]) -> Option<u64> {
    todo!()
}
