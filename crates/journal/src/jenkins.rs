//! Bob Jenkins's lookup3 hash, which files from before systemd 246 have in place of SipHash.

use crate::input::get_array;

const BLOCK_BYTES: usize = 12;
const MIX_ROTATIONS: [u32; 6] = [4, 6, 8, 16, 19, 4];
const FINAL_ROTATIONS: [u32; 7] = [14, 11, 25, 16, 4, 14, 24];

/// `hashlittle2` with seeds of 0. Its primary result is the upper half.
pub(crate) fn compute_jenkins_hash(bytes: &[u8]) -> u64 {
    let mut state = [0xdead_beef_u32.wrapping_add(bytes.len() as u32); 3];
    let mut blocks = bytes.chunks(BLOCK_BYTES).peekable();
    while let Some(block) = blocks.next() {
        let mut padded = [0; BLOCK_BYTES];
        padded[..block.len()].copy_from_slice(block);
        for (index, word) in state.iter_mut().enumerate() {
            *word = word.wrapping_add(u32::from_le_bytes(get_array(&padded, 4 * index)));
        }
        if blocks.peek().is_some() {
            for (round, rotation) in MIX_ROTATIONS.into_iter().enumerate() {
                let [own, next, previous] = [0, 1, 2].map(|step| (round + step) % 3);
                state[own] = state[own].wrapping_sub(state[previous])
                    ^ state[previous].rotate_left(rotation);
                state[previous] = state[previous].wrapping_add(state[next]);
            }
        } else {
            for (round, rotation) in FINAL_ROTATIONS.into_iter().enumerate() {
                let (own, previous) = ((round + 2) % 3, state[(round + 1) % 3]);
                state[own] = (state[own] ^ previous).wrapping_sub(previous.rotate_left(rotation));
            }
        }
    }
    u64::from(state[2]) << 32 | u64::from(state[1])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_are_those_of_the_reference_implementation() {
        assert_eq!(compute_jenkins_hash(b""), 0xdead_beef_dead_beef);
        let hash = compute_jenkins_hash(b"Four score and seven years ago");
        assert_eq!(hash, 0x1777_0551_ce72_26e6);
    }
}
