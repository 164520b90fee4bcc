//! The queue from which journald took an entry, and what its times say about when it was written.
//!
//! journald reads its sockets in turn, so a journal file has the entries of one socket in the order in which they were
//! written, and those of two sockets in any order. An entry of stdout has only the time of its receipt. It was written
//! after all entries that journald had received a whole turn earlier, however long journald was paused before that.
//! journald reads its clock before it reads the socket, so the entry can also have been written shortly after that time.

use crate::Micros;
use serde::{Deserialize, Serialize};
use std::num::NonZeroU16;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The assumed bound of the time in which journald reads each socket that has data once.
const MAX_TURN_DURATION: Micros = 10_000;
/// The assumed bound of the time from journald's reading of its clock to that of a socket.
const MAX_READ_DURATION: Micros = 2_000;
/// Delays below this count as 0, which keeps the entries of a prompt journald in one shape of the index.
const DELAY_UNIT: Micros = 1_000;
/// All senders of one of these transports share a socket.
const DATAGRAM_TRANSPORTS: [&[u8]; 3] = [b"journal", b"syslog", b"audit"];
const HAS_RECEIPT_TIME: u16 = 1;
const DELAY_SHIFT: u32 = 4;

/// With [`HAS_RECEIPT_TIME`], the other bits are a hash of the socket. Otherwise they are the socket's number, and from
/// [`DELAY_SHIFT`] on the bit length of the delay until the entry's receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JournalQueue(NonZeroU16);

impl JournalQueue {
    pub const BIT_COUNT: u32 = 13;

    /// `receipt_delay` is the time from the entry's own timestamp to its receipt, or `None` if it has only the latter.
    pub fn new(transport: &[u8], stream_id: &[u8], receipt_delay: Option<Micros>) -> JournalQueue {
        let bits = match receipt_delay {
            None => (xxh3_64_with_seed(stream_id, xxh3_64(transport)) as u16) | HAS_RECEIPT_TIME,
            Some(delay) => {
                let index = DATAGRAM_TRANSPORTS.iter().position(|it| *it == transport);
                let socket = index.unwrap_or(DATAGRAM_TRANSPORTS.len()) as u16 + 1;
                let unit_count = u32::try_from(delay.max(0) / DELAY_UNIT).unwrap_or(u32::MAX);
                let bit_length = (u32::BITS - unit_count.leading_zeros()).min(31) as u16;
                bit_length << DELAY_SHIFT | socket << 1
            }
        };
        JournalQueue::from_bits(bits).expect("one of the lowest bits is set")
    }

    #[inline]
    pub fn from_bits(bits: u16) -> Option<JournalQueue> {
        NonZeroU16::new(bits % (1 << JournalQueue::BIT_COUNT)).map(JournalQueue)
    }

    #[inline]
    pub fn get_bits(self) -> u16 {
        self.0.get()
    }

    #[inline]
    fn has_receipt_time(self) -> bool {
        self.get_bits() & HAS_RECEIPT_TIME != 0
    }

    /// Equal for the entries of one socket, and not 0.
    #[inline]
    pub fn get_socket(self) -> u16 {
        match self.has_receipt_time() {
            true => self.get_bits(),
            false => self.get_bits() % (1 << DELAY_SHIFT),
        }
    }

    /// The entry may precede those of other sockets that were received up to this much before its time.
    #[inline]
    pub fn get_max_lead(self) -> Micros {
        Micros::from(self.has_receipt_time()) * MAX_TURN_DURATION
    }

    /// journald received the entry at most this much after its time.
    #[inline]
    pub fn get_max_delay(self) -> Micros {
        match self.get_bits() >> DELAY_SHIFT & 31 {
            _ if self.has_receipt_time() => MAX_READ_DURATION,
            bit_length @ 1.. => DELAY_UNIT << bit_length,
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_rounded_up_and_keeps_the_socket() {
        let create_queue = |delay| JournalQueue::new(b"journal", b"", Some(delay));
        assert_eq!(create_queue(-5).get_max_delay(), 0);
        assert_eq!(create_queue(DELAY_UNIT - 1).get_max_delay(), 0);
        for delay in (0..25).map(|shift| (DELAY_UNIT << shift) + shift) {
            let queue = create_queue(delay);
            assert!((delay..=2 * delay).contains(&queue.get_max_delay()));
            assert_eq!(queue.get_socket(), create_queue(0).get_socket());
        }
        let syslog = JournalQueue::new(b"syslog", b"", Some(0));
        assert_ne!(syslog.get_socket(), create_queue(0).get_socket());
    }

    #[test]
    #[should_panic(expected = "two streams count as one socket")]
    fn known_issue_1961_each_stream_has_its_own_socket() {
        let sockets = std::collections::BTreeSet::from_iter((0..200).map(|number| {
            JournalQueue::new(b"stdout", format!("{number:032x}").as_bytes(), None).get_socket()
        }));
        assert!(sockets.len() == 200, "two streams count as one socket");
    }
}
