//! The order among the values that could supply one canonical field: first by who wrote a value, then by how
//! clearly its name or position says what it is. Of equal ranks, the first wins.

/// Who wrote a value, from the least trusted to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Origin {
    /// Quoted text, or part of a logged request. It supplies nothing.
    Client = 0x00,
    /// The free text of the message, which may be about another service or request.
    Message = 0x10,
    /// The logger: a field of a record, or a column of a header.
    Record = 0x20,
    /// The logger of a record that a shipper has wrapped in its own.
    Embedded = 0x30,
    /// A field that the transport's specification defines.
    Protocol = 0x40,
}

/// How clearly a name or position says what a value is.
pub mod priority {
    /// The source's `fields` name it. That outranks any origin.
    pub const CONFIGURED: u8 = 0xff;
    pub const HEADER: u8 = 10;
    pub const USUAL: u8 = 8;
    pub const ALTERNATIVE: u8 = 7;
    pub const NESTED: u8 = 6;
    pub const CARRIER: u8 = 5;
    pub const FALLBACK: u8 = 4;
    pub const LAST_RESORT: u8 = 3;
    /// The value may belong to data that the event shows.
    pub const PAYLOAD: u8 = 2;
    /// The name says that the value belongs to another request or system.
    pub const FOREIGN: u8 = 1;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(u8);

impl Rank {
    /// The rank of no value.
    pub const NONE: Rank = Rank(0);

    #[inline(always)]
    pub const fn new(origin: Origin, priority: u8) -> Rank {
        Rank(origin as u8 | priority)
    }

    pub fn has_origin_of(self, other: Rank) -> bool {
        self.0 >> 4 == other.0 >> 4
    }

    pub fn get_priority(self) -> u8 {
        self.0 & 0x0f
    }
}
