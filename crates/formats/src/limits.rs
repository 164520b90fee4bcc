//! The limits of the parsers. Content past a limit stays searchable, and its neighbours are unaffected.

/// The largest frame. A longer line is cut into several events, and a longer multi-line record goes on
/// in a new event.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// The most named fields of one event. Later ones are searched as unnamed text, though they still supply
/// canonical fields.
pub const MAX_FIELD_COUNT: usize = 100_000;

/// From this many fields on, a JSON array adds only its first [`MIN_ARRAY_LENGTH`] elements, which leaves room for the
/// members after it.
pub const MAX_ARRAY_FIELD_COUNT: usize = MAX_FIELD_COUNT / 10 * 9;
pub(crate) const MIN_ARRAY_LENGTH: usize = 100;

/// A JSON value that is nested deeper is one field, whose value is its JSON text.
pub const MAX_JSON_DEPTH: usize = 64;

/// A JSON object whose dotted name is longer is one field, whose value is its JSON text.
pub const MAX_NAME_BYTES: usize = 1024;

/// How far before [`MAX_FRAME_BYTES`] a line may be cut, so that no word is split.
pub(crate) const CUT_SEARCH_BYTES: usize = 4096;

/// The least length of a part of a cut line, other than the last.
pub const MIN_CUT_BYTES: usize = MAX_FRAME_BYTES - CUT_SEARCH_BYTES;
