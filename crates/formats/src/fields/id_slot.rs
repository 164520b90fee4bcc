//! Finds the *slot* of each value that could be an event's trace or request ID: its name and its position.

use crate::fields::canonical::Canonical;
use crate::fields::meaning::{Encoding, Meaning, fold_name};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::id::classify::has_unlisted_word;
use crate::scan::{find_any, find_digit, skip_alphanumeric};
use crate::tables::names::{
    CONTEXT_OBJECTS, PROPAGATED_REQUEST_SUFFIX, RECEIVED_REQUEST_OBJECTS, WRAPPERS,
};
use crate::{LineFormat, Role};
use bumpalo::collections::Vec as ArenaVec;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Two members of a message's JSON object are at most this far apart.
const MAX_MEMBER_DISTANCE: usize = 4096;

/// What says that a value is an ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cue {
    /// Its name, or a form that only IDs have.
    #[default]
    Name,
    /// Its name, in a JSON object after a word such as `query`, where a client's text may be too.
    NameAfterClientWord,
    /// Only its position, as for a UUID or 32 hex digits in brackets. The number is the index of its column.
    Column(Position, u8),
}

/// A value whose name or form is that of an ID. It may be invalid.
#[derive(Clone, Copy)]
pub struct Offer {
    pub field_index: usize,
    pub origin: Origin,
    pub meaning: Meaning,
    pub cue: Cue,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Position {
    /// The top level of a record, or the header of a text line.
    Field,
    /// A header column without a label.
    Column,
    /// An object that loggers put their context in, such as `mdc` or `req`.
    Context,
    /// Before the first word of the message.
    Start,
    /// After the last word of the message.
    End,
    /// Brackets without a label that start the message.
    Prefix,
    /// Brackets without a label after one word that may be a logger's name, as `payments` or `PayService` may.
    AfterName,
    /// The same after a word that starts a sentence, such as `Deleted`.
    AfterVerb,
    /// Any other object.
    Nested,
    /// Between the words of the message.
    Inside,
    /// An object that describes another request, such as `err`.
    Foreign,
}

impl Position {
    /// The higher, the more likely the logger wrote the value.
    pub fn get_height(self) -> u8 {
        match self {
            Position::Field | Position::Column => 5,
            Position::Context => 4,
            Position::Start | Position::End => 3,
            Position::Prefix | Position::AfterName | Position::AfterVerb => 3,
            Position::Nested => 2,
            Position::Inside => 1,
            Position::Foreign => 0,
        }
    }

    pub fn is_in_message(self) -> bool {
        matches!(self, Position::Start | Position::End | Position::Inside)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot<Name> {
    pub is_trace: bool,
    pub position: Position,
    /// It is in a JSON object or a Python dict in the message.
    pub is_member: bool,
    pub name: Name,
}

impl<Name> Slot<Name> {
    pub fn map_name<'a, Other>(&'a self, convert: impl FnOnce(&'a Name) -> Other) -> Slot<Other> {
        Slot {
            is_trace: self.is_trace,
            position: self.position,
            is_member: self.is_member,
            name: convert(&self.name),
        }
    }
}

/// An offer whose value is an ID, or consists of words that may be random.
#[derive(Clone, Copy)]
pub struct IdCandidate<'a> {
    pub offer: Offer,
    pub slot: Slot<&'a [u8]>,
    /// Spelled as [`crate::Event::trace_id`] is.
    pub id: &'a [u8],
    pub is_words: bool,
    /// Loggers put only the event's own ID in this slot.
    pub is_standard: bool,
    /// The offset of the value in the message.
    offset: Option<usize>,
}

impl IdCandidate<'_> {
    pub fn get_rank(&self) -> Rank {
        Rank::new(
            self.offer.origin.max(Origin::Message),
            self.offer.meaning.priority,
        )
    }

    pub fn is_bare(&self) -> bool {
        matches!(self.offer.cue, Cue::Column(..))
    }

    /// Whether the value is a header that propagates a trace, and so may be the caller's view of it.
    pub fn is_carrier(&self) -> bool {
        matches!(
            self.offer.meaning.encoding,
            Encoding::Carrier | Encoding::Traceparent
        )
    }

    /// The objects around the value, as in `req.headers.`.
    pub fn get_path(&self) -> &[u8] {
        let name = self.slot.name;
        &name[..memchr::memrchr(b'.', name).map_or(0, |dot| dot + 1)]
    }

    /// Whether one author wrote both values: they are members of one object, or have one syntax at one edge of `message`.
    pub fn is_beside(&self, other: &IdCandidate<'_>, message: &[u8]) -> bool {
        let Slot {
            position,
            is_member,
            ..
        } = self.slot;
        let is_pair =
            |offset: usize| matches!(message[..offset], [.., b'='] | [.., b'=', b'"' | b'\'']);
        (position, is_member) == (other.slot.position, other.slot.is_member)
            && match (position, self.offset.zip(other.offset)) {
                (Position::Context | Position::Nested, _) => self.get_path() == other.get_path(),
                (_, Some((first, second))) if is_member => {
                    is_one_object(&message[first.min(second)..first.max(second)])
                }
                (Position::Start | Position::End, Some((first, second))) => {
                    is_pair(first) == is_pair(second)
                }
                _ => position == Position::Field,
            }
    }
}

/// Whether the members before and after `between` are in one object, or in the elements of one array.
fn is_one_object(between: &[u8]) -> bool {
    let mut depth = 0;
    let stays_inside = |index: usize| {
        depth += if between[index] == b'{' { 1 } else { -1 };
        depth >= 0 || between[index..].starts_with(b"},")
    };
    between.len() < MAX_MEMBER_DISTANCE
        && memchr::memchr2_iter(b'{', b'}', between).all(stays_inside)
        && depth == 0
}

/// Whether each object of the dotted `name` is one that loggers put their context in.
fn is_context_member(name: &[u8]) -> bool {
    let is_wrapper = |object| {
        WRAPPERS
            .iter()
            .any(|name| name.as_bytes().strip_suffix(b".") == Some(object))
    };
    let mut objects = name.rsplit(|&byte| byte == b'.').skip(1);
    objects.all(|object| CONTEXT_OBJECTS.contains(object) || is_wrapper(object))
}

/// Whether `name` is the header with which the event's request was received, as `req.headers.x-request-id` is.
fn is_propagated_request_id(name: &[u8]) -> bool {
    let mut objects = name.rsplit(|&byte| byte == b'.').skip(1);
    objects.any(|object| RECEIVED_REQUEST_OBJECTS.contains(object))
        && fold_name(name).ends_with(PROPAGATED_REQUEST_SUFFIX.as_bytes())
}

/// From the first word of `line` to the end of its last. Pairs, labelled IDs, groups and tokens with a digit are no words.
/// The search ends at the first word after `last_offset`.
fn find_prose(line: &[u8], last_offset: usize) -> Option<Range<usize>> {
    let (mut prose, mut index) = (None::<Range<usize>>, 0);
    // The prose before the previous token, which `ID:` shows to be the first word of a label.
    let mut earlier_prose = None::<Range<usize>>;
    while index < line.len()
        && earlier_prose
            .as_ref()
            .is_none_or(|prose| prose.end <= last_offset)
    {
        let (start, mut depth, mut is_quoted, mut is_word) = (index, 0, false, true);
        loop {
            index = skip_alphanumeric(line, index.min(line.len()), *b"-_:");
            let Some(&byte) =
                (line.get(index)).filter(|&&byte| byte > b' ' || depth > 0 || is_quoted)
            else {
                break;
            };
            match byte {
                b'\\' => index += 1,
                b'"' => is_quoted = !is_quoted,
                b'{' | b'[' if !is_quoted => depth += 1,
                b'}' | b']' if !is_quoted => depth -= 1,
                b'=' => is_word = false,
                _ => {}
            }
            index += 1;
        }
        let token = &line[start..index.min(line.len())];
        let before_token = prose.clone();
        if token.eq_ignore_ascii_case(b"id:") {
            prose = earlier_prose;
        } else if is_word
            && matches!(token, [b'A'..=b'Z' | b'a'..=b'z' | 0x80.., ..])
            && !token.ends_with(b":")
            && find_digit(token, 0) == token.len()
        {
            prose = Some(prose.map_or(start, |prose| prose.start)..index);
        }
        (earlier_prose, index) = (before_token, index + 1);
    }
    prose
}

/// Finds positions in a message, and keeps the prose of the last line that it searched.
struct MessageScanner<'a> {
    message: &'a [u8],
    /// No offset after this one is asked for.
    last_offset: usize,
    line: Range<usize>,
    prose: Option<Range<usize>>,
}

impl MessageScanner<'_> {
    fn find_position(&mut self, offset: usize) -> Position {
        if !self.line.contains(&offset) {
            let start =
                memchr::memrchr(b'\n', &self.message[..offset]).map_or(0, |index| index + 1);
            self.line = start..find_any(self.message, offset, [b'\n']);
            self.prose = find_prose(&self.message[self.line.clone()], self.last_offset - start);
        }
        match (&self.prose, offset - self.line.start) {
            (Some(prose), offset) if offset < prose.start => Position::Start,
            (Some(prose), offset) if offset < prose.end => Position::Inside,
            _ => Position::End,
        }
    }
}

impl<'a> Record<'a> {
    /// The ID in the value of `offer`, and whether it consists of words.
    fn decode_offer(&self, offer: &Offer) -> Option<(&'a [u8], bool)> {
        match offer.meaning.role {
            role if self.get_supplier_index(role) != Some(offer.field_index) => {}
            Role::TraceId => return Some((self.canonical.trace_id?, false)),
            _ => return Some((self.canonical.request_id?, false)),
        }
        let (value, mut canonical) = (self.fields[offer.field_index].value, Canonical::default());
        let is_words = canonical.decode(value, offer.meaning, self.arena).is_none();
        if is_words {
            has_unlisted_word(value).then_some(())?;
            canonical.decode(value, offer.meaning.as_configured(), self.arena)?;
        }
        Some((canonical.trace_id.or(canonical.request_id)?, is_words))
    }

    /// In the order of the fields.
    pub fn list_id_candidates(&self) -> ArenaVec<'a, IdCandidate<'a>> {
        let message = self.canonical.message.unwrap_or_default();
        let find_offset = |offer: &Offer| {
            let start = self.fields[offer.field_index].value.as_ptr().addr();
            Some(start.wrapping_sub(message.as_ptr().addr()))
                .filter(|&offset| offset < message.len())
        };
        let mut scanner = MessageScanner {
            message,
            last_offset: self
                .offers
                .iter()
                .filter_map(find_offset)
                .max()
                .unwrap_or(0),
            line: 0..0,
            prose: None,
        };
        let is_text = !matches!(
            self.format,
            LineFormat::Json | LineFormat::Logfmt | LineFormat::Ltsv | LineFormat::Journal
        ) && self
            .get_field(Role::Message)
            .is_none_or(|field| field.name.is_empty() || self.format == LineFormat::Regex);
        let mut candidates = ArenaVec::with_capacity_in(self.offers.len(), self.arena);
        for &offer in &self.offers {
            let Some((id, is_words)) = self.decode_offer(&offer) else {
                continue;
            };
            let (field, meaning) = (&self.fields[offer.field_index], offer.meaning);
            let offset = find_offset(&offer);
            let is_member = offset.is_some_and(|offset| {
                matches!(
                    message[..offset],
                    [.., b'"' | b'\'', b':', b'"' | b'\'']
                        | [.., b'"' | b'\'', b':', b' ', b'"' | b'\'']
                )
            });
            let is_trace = meaning.role == Role::TraceId;
            let is_nested = meaning.priority <= priority::NESTED && field.name.contains(&b'.');
            let is_mention = offer.origin <= Origin::Message;
            let in_message = offset
                .filter(|_| is_mention || is_member)
                .map(|offset| scanner.find_position(offset));
            let position = match offer.cue {
                Cue::Column(position, _) => position,
                _ if meaning.priority == priority::FOREIGN => Position::Foreign,
                // The members of a record are outside its message.
                _ if in_message == Some(Position::Inside)
                    || is_mention && is_member && !is_text =>
                {
                    Position::Inside
                }
                _ if is_nested && is_context_member(field.name) => Position::Context,
                _ if is_nested => Position::Nested,
                _ if is_mention || is_member => in_message.unwrap_or(Position::End),
                // A header that a record logs ranks below the logger's own context.
                _ if is_trace && !is_text && meaning.priority < priority::NESTED => {
                    Position::Context
                }
                _ => Position::Field,
            };
            let is_standard = match position {
                Position::Field => is_trace || is_text,
                Position::Context => !is_trace && is_propagated_request_id(field.name),
                _ => false,
            };
            let slot = Slot {
                is_trace,
                position,
                is_member,
                name: field.name,
            };
            candidates.push(IdCandidate {
                offer,
                slot,
                id,
                is_words,
                is_standard,
                offset,
            });
        }
        candidates
    }
}
