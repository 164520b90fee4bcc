//! Bytes that count towards a node's memory until their last copy is dropped.

use bytes::Bytes;
use insitu_memory::{Budget, Reservation};

struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Charges `bytes` to `budget` without waiting. `None` if they do not fit.
pub(crate) fn reserve_bytes(budget: &Budget, bytes: Bytes) -> Option<Bytes> {
    let mut reservation = budget.create_empty_reservation();
    let is_reserved = reservation.try_resize_borrowing(bytes.len() as u64);
    is_reserved.then(|| {
        Bytes::from_owner(ReservedBytes {
            bytes,
            _reservation: reservation,
        })
    })
}
