//! What a field's name says about its value.

use crate::Role;
use crate::fields::rank::priority;
use crate::tables::names::{
    CLIENT_OBJECTS, CONTEXT_OBJECTS, EXACT_NAMES, FOREIGN_OBJECTS, HEADER_PREFIXES, ID_NAMES,
    NameRow, OTHER_NAMES, OTHER_TIME_WORDS, PROPAGATED_REQUEST_SUFFIX, WRAPPERS,
};
use crate::tables::starts_with_any;
use foldhash::HashMap;
use std::sync::LazyLock;

/// How a field's value supplies a canonical field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Plain,
    /// The nanoseconds of a time whose seconds are another field.
    Nanoseconds,
    /// A number is on [`crate::tables::levels::SEVERITY_SCALE`].
    SeverityNumber,
    /// A number is on [`crate::tables::levels::TENS_SCALE`].
    TensNumber,
    /// A name that is also used for other things, so a number is not a level.
    LevelName,
    /// An ID of only digits is decimal.
    Decimal,
    /// A name that is also used for other things, so only a value of 16 bytes or more is an ID.
    LongId,
    /// Like `LongId`, with 32 bytes.
    WideId,
    /// Trace IDs that the event is in beside its own.
    IdList,
    /// A propagation header, which may be invalid or hold only a sampling decision, as in `b3: 1`.
    Carrier,
    /// W3C's propagation header.
    Traceparent,
}

/// The IDs of the names that the parsers supply themselves.
pub mod name_id {
    pub const ENVELOPE_TIME: u16 = 1;
    pub const ENVELOPE_STREAM: u16 = 2;
    pub const FIRST_LOGGED: u16 = 3;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(align(8))]
pub struct Meaning {
    pub role: Role,
    pub priority: u8,
    pub encoding: Encoding,
    /// See [`crate::Field::name_id`].
    pub name_id: u16,
}

impl Meaning {
    pub const NONE: Meaning = Meaning::new(Role::Other, 0);

    pub const fn new(role: Role, priority: u8) -> Meaning {
        Meaning {
            role,
            priority,
            encoding: Encoding::Plain,
            name_id: 0,
        }
    }

    pub const fn with_name_id(self, name_id: u16) -> Meaning {
        Meaning { name_id, ..self }
    }

    /// In a field that the source names, counters and words are IDs too.
    pub const fn as_configured(self) -> Meaning {
        Meaning {
            priority: priority::CONFIGURED,
            ..self
        }
    }

    pub const fn with_encoding(self, encoding: Encoding) -> Meaning {
        Meaning { encoding, ..self }
    }
}

/// The length of 128 bits in hex.
pub const WIDE_ID_BYTES: usize = 32;
pub const MAX_KNOWN_NAME_BYTES: usize = 96;

type NameIndex = HashMap<&'static [u8], Meaning>;

static ID_INDEX: LazyLock<NameIndex> = LazyLock::new(|| build_index(ID_NAMES));
static OTHER_INDEX: LazyLock<NameIndex> = LazyLock::new(|| build_index(OTHER_NAMES));
static EXACT_INDEX: LazyLock<NameIndex> = LazyLock::new(|| build_index(EXACT_NAMES));

fn build_index(rows: &[NameRow]) -> NameIndex {
    let list_entries = |&(role, priority, encoding, names): &NameRow| {
        let meaning = Meaning::new(role, priority).with_encoding(encoding);
        names
            .split_whitespace()
            .map(move |name| (name.as_bytes(), meaning))
    };
    rows.iter().flat_map(list_entries).collect()
}

/// Whether a name in [`ID_NAMES`] may end in these two bytes.
#[inline(always)]
pub fn may_end_id_name([first, last]: [u8; 2]) -> bool {
    /// A set of pairs of the bytes' low 5 bits, which are the same in both letter cases.
    const SUFFIXES: [u32; 32] = {
        let (mut masks, mut row) = ([0; 32], 0);
        while row < ID_NAMES.len() {
            let (names, mut end) = (ID_NAMES[row].3.as_bytes(), 2);
            while end <= names.len() {
                if !names[end - 1].is_ascii_whitespace()
                    && (end == names.len() || names[end].is_ascii_whitespace())
                {
                    masks[names[end - 2] as usize & 31] |= 1 << (names[end - 1] & 31);
                }
                end += 1;
            }
            row += 1;
        }
        masks
    };
    SUFFIXES[usize::from(first & 31)] >> (last & 31) & 1 == 1 && first > b'9'
}

/// `name` in lower case and without separators.
pub fn fold_name(name: &[u8]) -> Vec<u8> {
    name.iter()
        .filter(|byte| !b"_-. ".contains(byte))
        .map(u8::to_ascii_lowercase)
        .collect()
}

/// The highest priority of an ID of `role` inside the objects of the dotted `name`.
fn find_nested_priority(name: &[u8], role: Role) -> u8 {
    let mut objects = name.split(|&byte| byte == b'.');
    if objects
        .clone()
        .any(|object| FOREIGN_OBJECTS.contains(object))
    {
        priority::FOREIGN
    } else if role != Role::RequestId {
        priority::NESTED
    } else if starts_with_any(name, &WRAPPERS)
        || fold_name(name).ends_with(PROPAGATED_REQUEST_SUFFIX.as_bytes())
        || objects
            .next()
            .is_some_and(|object| CONTEXT_OBJECTS.contains(object))
    {
        priority::FALLBACK
    } else {
        priority::PAYLOAD
    }
}

/// The default meaning of `name`, ignoring letter case and separators.
pub fn find_default_meaning(name: &[u8]) -> Meaning {
    if name.len() > MAX_KNOWN_NAME_BYTES {
        return Meaning::NONE;
    }
    let folded = fold_name(name);
    if let Some(&meaning) = EXACT_INDEX
        .get(name)
        .or_else(|| ID_INDEX.get(&folded[..]))
        .or_else(|| OTHER_INDEX.get(&folded[..]))
    {
        return meaning;
    }
    if memchr::memrchr(b'.', name).is_some_and(|dot| is_client_name(&name[..dot])) {
        return Meaning::NONE;
    }
    if let Some(&meaning) = memchr::memchr_iter(b'.', name)
        .find_map(|index| ID_INDEX.get(&fold_name(&name[index..])[..]))
    {
        return Meaning {
            priority: meaning
                .priority
                .min(find_nested_priority(name, meaning.role)),
            ..meaning
        };
    }
    let find_header = |prefix: &&str| {
        let header = folded.strip_prefix(prefix.as_bytes())?;
        let meaning = *ID_INDEX.get(header.strip_suffix(b")").unwrap_or(header))?;
        (!matches!(meaning.encoding, Encoding::LongId | Encoding::WideId)).then_some(meaning)
    };
    if let Some(meaning) = HEADER_PREFIXES.iter().find_map(find_header) {
        return Meaning {
            priority: meaning.priority.min(priority::FALLBACK),
            ..meaning
        };
    }
    let unwrapped = WRAPPERS
        .iter()
        .find_map(|wrapper| name.strip_prefix(wrapper.as_bytes()));
    if let Some(&meaning) = unwrapped
        .and_then(|name| OTHER_INDEX.get(&fold_name(name)[..]))
        .filter(|meaning| meaning.priority >= priority::ALTERNATIVE)
    {
        return Meaning {
            priority: priority::FALLBACK,
            ..meaning
        };
    }
    let is_time =
        folded.ends_with(b"timestamp") || folded.ends_with(b"time") || folded.starts_with(b"time");
    if is_time
        && !OTHER_TIME_WORDS
            .iter()
            .any(|word| memchr::memmem::find(&folded, word.as_bytes()).is_some())
    {
        let priority = if name.contains(&b'.') {
            priority::PAYLOAD
        } else {
            priority::LAST_RESORT
        };
        return Meaning::new(Role::Time, priority);
    }
    Meaning::NONE
}

/// Whether the dotted `name` is that of a part of a logged request, or of something inside one.
pub fn is_client_name(name: &[u8]) -> bool {
    name.split(|&byte| byte == b'.')
        .any(|object| CLIENT_OBJECTS.contains(object))
}
