//! Sends an argument once that many targets of a call have, such as the linked IDs of a page of traces.
//!
//! A repeated argument travels as [`REFERENCE_MARKER`] and the index of the first target that has it. That is inside the
//! opaque bytes, so a forwarder of an earlier release keeps it.

use bytes::Bytes;
use foldhash::HashMap;
use insitu_protocol::{FeatureLevel, Target};

/// From this level on, a relay and an owner resolve references to arguments.
pub(crate) const SHARED_ARGUMENT_LEVEL: FeatureLevel = 4;
/// No CBOR value starts with this byte, so an unresolved reference is malformed.
const REFERENCE_MARKER: u8 = 0xff;
const MIN_SHARED_BYTES: usize = 256;

/// Replaces each argument that shares its buffer with an earlier one by a reference, if a task of `level` allows that.
/// Only the whole list can be passed to [`resolve_arguments`].
pub(crate) fn share_arguments(targets: &mut [Target], level: FeatureLevel) {
    if level < SHARED_ARGUMENT_LEVEL {
        return;
    }
    let mut first_indexes = HashMap::default();
    for (index, Target { argument, .. }) in (0u32..).zip(targets) {
        if argument.len() >= MIN_SHARED_BYTES {
            let first_index = *first_indexes
                .entry(argument.as_ptr_range())
                .or_insert(index);
            if first_index != index {
                let reference = [&[REFERENCE_MARKER][..], &first_index.to_le_bytes()];
                *argument = Bytes::from(reference.concat());
            }
        }
    }
}

/// The inverse of [`share_arguments`].
pub(crate) fn resolve_arguments(targets: &mut [Target]) {
    for index in 0..targets.len() {
        if let [REFERENCE_MARKER, first_index @ ..] = &targets[index].argument[..]
            && let Some(&first_index) = first_index.as_array()
            && let Some(first) = targets[..index].get(u32::from_le_bytes(first_index) as usize)
        {
            targets[index].argument = first.argument.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_protocol::{decode, encode};

    #[test]
    fn repeated_arguments_travel_once_from_their_level_on() {
        let arguments = [vec![1; 10_000], vec![], vec![2; 10_000]].map(Bytes::from);
        let targets = Vec::from_iter((0..90).map(|node| Target {
            argument: arguments[node as usize % 3].clone(),
            ..Target::new(node)
        }));
        for (level, copy_count) in [(SHARED_ARGUMENT_LEVEL, 2), (SHARED_ARGUMENT_LEVEL - 1, 60)] {
            let mut sent = targets.clone();
            share_arguments(&mut sent, level);
            let bytes = encode(&sent);
            assert_eq!(bytes.len() / 10_000, copy_count);
            let mut received: Vec<Target> = decode(&bytes).unwrap();
            resolve_arguments(&mut received);
            assert!(received == targets);
        }
    }
}
