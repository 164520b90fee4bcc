//! Collects an event's fields and chooses the ones that supply the canonical fields.

use crate::limits::MAX_FIELD_COUNT;
use crate::name_table::NameTable;
use crate::names::{Encoding, Meaning, priority};
use crate::scan::parse_decimal;
use crate::timestamp::Timestamp;
use crate::trace_id::{format_hex, is_canonical, spell_id, split_carrier};
use crate::{EnvelopeFormat, Field, Level, LineFormat, Micros, Resolution, Role};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;

const ROLE_COUNT: usize = Role::Other as usize;
const CANONICAL_ROLES: [Role; ROLE_COUNT] =
    [Role::Time, Role::Level, Role::Message, Role::Service, Role::TraceId, Role::SpanId, Role::ParentSpanId];
const MIN_LONG_ID_BYTES: usize = 16;

/// The canonical values of an event.
#[derive(Clone, Copy, Default)]
pub struct Canonical<'a> {
    pub timestamp: Option<Timestamp>,
    pub nanoseconds: Option<u64>,
    pub level: Option<Level>,
    pub message: Option<&'a [u8]>,
    pub service: Option<&'a [u8]>,
    pub trace_id: Option<&'a [u8]>,
    pub span_id: Option<&'a [u8]>,
    pub parent_span_id: Option<&'a [u8]>,
    /// The span and parent span in the trace ID's carrier, which dedicated fields override.
    carried_span_ids: [Option<&'a [u8]>; 2],
    /// By role: the priority of the field that supplies it (0 if none does) and that field's index.
    priorities: [u8; ROLE_COUNT],
    field_indexes: [u32; ROLE_COUNT],
}

/// A state that a failed parse returns to.
pub struct Checkpoint<'a> {
    field_count: usize,
    canonical: Canonical<'a>,
}

pub struct Record<'a> {
    /// Holds unescaped values and dotted names until the next event.
    pub arena: &'a Bump,
    pub names: &'a mut NameTable,
    pub fields: ArenaVec<'a, Field<'a>>,
    pub canonical: Canonical<'a>,
    pub format: LineFormat,
    pub envelope: Option<EnvelopeFormat>,
}

impl<'a> Record<'a> {
    pub fn new(arena: &'a Bump, names: &'a mut NameTable) -> Record<'a> {
        Record {
            arena,
            names,
            fields: ArenaVec::with_capacity_in(32, arena),
            canonical: Canonical::default(),
            format: LineFormat::Json,
            envelope: None,
        }
    }

    pub fn is_full(&self) -> bool {
        self.fields.len() >= MAX_FIELD_COUNT
    }

    /// The priority of the field that supplies `role`, or 0.
    pub fn get_priority(&self, role: Role) -> u8 {
        self.canonical.priorities[role as usize]
    }

    pub fn get_field(&self, role: Role) -> Option<&Field<'a>> {
        let index = self.canonical.field_indexes[role as usize];
        (self.get_priority(role) > 0).then(|| &self.fields[index as usize])
    }

    pub fn save(&self) -> Checkpoint<'a> {
        Checkpoint { field_count: self.fields.len(), canonical: self.canonical }
    }

    pub fn restore(&mut self, checkpoint: Checkpoint<'a>) {
        self.fields.truncate(checkpoint.field_count);
        self.canonical = checkpoint.canonical;
        // A removed field may have taken the role of an earlier one.
        for role in CANONICAL_ROLES {
            if self.get_priority(role) > 0 {
                self.fields[self.canonical.field_indexes[role as usize] as usize].role = role;
            }
        }
    }

    pub fn clear(&mut self) {
        self.restore(Checkpoint { field_count: 0, canonical: Canonical::default() });
    }

    /// Adds a field whose name decides its meaning.
    #[inline(always)]
    pub fn add_named(&mut self, name: &'a [u8], value: &'a [u8], is_derived: bool) {
        let meaning = self.names.look_up(name).meaning;
        self.add(name, value, is_derived, meaning);
    }

    /// Adds a field. Past [`MAX_FIELD_COUNT`], only a field that supplies a canonical one is kept, so the
    /// caller must keep the remaining text searchable with [`Record::add_column`].
    #[inline(always)]
    pub fn add(&mut self, name: &'a [u8], value: &'a [u8], is_derived: bool, meaning: Meaning) {
        let is_chosen = meaning.role != Role::Other && self.choose(value, meaning);
        if is_chosen || !self.is_full() {
            self.fields.push(Field {
                name,
                value,
                role: if is_chosen { meaning.role } else { Role::Other },
                is_derived,
            });
        }
    }

    /// Adds unnamed text, whatever the field count.
    pub fn add_column(&mut self, value: &'a [u8]) {
        if !value.is_empty() {
            self.fields.push(Field { name: b"", value, role: Role::Other, is_derived: false });
        }
    }

    /// Adds a header column whose timestamp is already parsed.
    pub fn add_time(&mut self, value: &'a [u8], timestamp: Timestamp, priority: u8) {
        let mut role = Role::Other;
        if self.claim_role(Role::Time, priority) {
            (role, self.canonical.timestamp) = (Role::Time, Some(timestamp));
        }
        self.fields.push(Field { name: b"", value, role, is_derived: false });
    }

    /// Adds a level that is derived from a header column.
    pub fn add_level(&mut self, value: &'a [u8], level: Level, priority: u8) {
        if self.claim_role(Role::Level, priority) {
            self.canonical.level = Some(level);
            self.fields.push(Field { name: b"", value, role: Role::Level, is_derived: true });
        }
    }

    /// Appends the text that follows a structured line, such as a stack trace, to the message.
    pub fn extend_message(&mut self, text: &'a [u8]) {
        match self.canonical.message {
            _ if text.is_empty() => {}
            None => self.add(
                b"",
                text.trim_ascii_start(),
                false,
                Meaning::new(Role::Message, priority::LAST_RESORT),
            ),
            Some(message) => {
                let separator: &[u8] = if text[0].is_ascii_whitespace() { b"" } else { b" " };
                let message: &[u8] = self.arena.alloc_slice_copy(&[message, separator, text].concat());
                let field = &mut self.fields[self.canonical.field_indexes[Role::Message as usize] as usize];
                (field.value, field.is_derived) = (message, false);
                self.canonical.message = Some(message);
            }
        }
    }

    /// Searches the message for IDs, unless a field has the trace ID.
    #[inline]
    pub fn add_message_ids(&mut self) {
        if self.get_priority(Role::TraceId) < priority::CARRIER
            && let Some(message) = self.canonical.message
        {
            crate::labels::add_ids(self, message);
        }
    }

    /// Makes the next field the source of `role`, unless the current source has at least this priority.
    #[inline(always)]
    fn claim_role(&mut self, role: Role, priority: u8) -> bool {
        let current_priority = self.get_priority(role);
        if priority <= current_priority {
            return false;
        }
        let index = &mut self.canonical.field_indexes[role as usize];
        if current_priority > 0 {
            self.fields[*index as usize].role = Role::Other;
        }
        *index = self.fields.len() as u32;
        self.canonical.priorities[role as usize] = priority;
        true
    }

    /// Takes `value` as the canonical value if it is valid and outranks the current one.
    #[inline(always)]
    fn choose(&mut self, value: &'a [u8], meaning: Meaning) -> bool {
        if meaning.encoding == Encoding::Plain
            && self.get_priority(meaning.role) == 0
            && self.decode_usual(value, meaning.role).is_some()
        {
            return self.claim_role(meaning.role, meaning.priority);
        }
        self.choose_among_candidates(value, meaning)
    }

    /// The cases of [`Record::decode`] that nearly all lines need, small enough to inline.
    #[inline(always)]
    fn decode_usual(&mut self, value: &'a [u8], role: Role) -> Option<()> {
        let canonical = &mut self.canonical;
        match role {
            Role::Time => canonical.timestamp = Some(Timestamp::parse_value(value)?),
            Role::Level => canonical.level = Some(Level::parse_value(value)?),
            Role::Message => canonical.message = Some(value),
            Role::Service if !matches!(value, [] | [b'-']) => canonical.service = Some(value),
            Role::TraceId if is_canonical(value) => {
                (canonical.trace_id, canonical.carried_span_ids) = (Some(value), [None; 2])
            }
            Role::SpanId if is_canonical(value) => canonical.span_id = Some(value),
            Role::ParentSpanId if is_canonical(value) => canonical.parent_span_id = Some(value),
            _ => return None,
        }
        Some(())
    }

    #[inline(never)]
    fn choose_among_candidates(&mut self, value: &'a [u8], meaning: Meaning) -> bool {
        if meaning.encoding == Encoding::Nanoseconds {
            self.canonical.nanoseconds =
                parse_decimal(value).filter(|&nanoseconds| nanoseconds < 1_000_000_000);
            return false;
        }
        meaning.priority > self.get_priority(meaning.role)
            && self.decode(value, meaning).is_some()
            && self.claim_role(meaning.role, meaning.priority)
    }

    #[inline]
    fn decode(&mut self, value: &'a [u8], meaning: Meaning) -> Option<()> {
        let (arena, canonical) = (self.arena, &mut self.canonical);
        let value = match meaning.encoding {
            Encoding::Decimal => parse_decimal(value).map_or(value, |number| arena.alloc(format_hex(number))),
            Encoding::LevelName => Some(value).filter(|value| parse_decimal(value).is_none())?,
            Encoding::LongId => Some(value).filter(|value| is_long_id(value))?,
            _ => value,
        };
        match meaning.role {
            Role::Level if meaning.encoding == Encoding::SeverityNumber => {
                canonical.level = Some(Level::from_severity_number(parse_decimal(value)?)?);
            }
            Role::TraceId => {
                let carrier = split_carrier(value)?;
                canonical.trace_id = Some(spell_id(carrier.trace_id, arena)?);
                canonical.carried_span_ids = [carrier.span_id, carrier.parent_span_id];
            }
            Role::SpanId => canonical.span_id = Some(spell_id(value, arena)?),
            Role::ParentSpanId => canonical.parent_span_id = Some(spell_id(value, arena)?),
            role => self.decode_usual(value, role)?,
        }
        Some(())
    }

    /// Combines the values that come from several fields. Call it after the last field.
    #[inline]
    pub fn finish(&mut self) {
        let (arena, canonical) = (self.arena, &mut self.canonical);
        if let (Some(timestamp), Some(nanoseconds)) = (&mut canonical.timestamp, canonical.nanoseconds)
            && timestamp.resolution == Resolution::Second
        {
            timestamp.time_of_day += (nanoseconds / 1000) as Micros;
            let is_whole_millisecond = nanoseconds % 1_000_000 == 0;
            timestamp.resolution =
                if is_whole_millisecond { Resolution::Millisecond } else { Resolution::Microsecond };
        }
        let [span_id, parent_span_id] = canonical.carried_span_ids;
        canonical.span_id = canonical.span_id.or_else(|| spell_id(span_id?, arena));
        if canonical.parent_span_id.is_none() {
            let carried = parent_span_id.and_then(|id| spell_id(id, arena));
            canonical.parent_span_id = carried.filter(|&id| Some(id) != canonical.span_id);
        }
    }
}

fn is_long_id(value: &[u8]) -> bool {
    value.len() >= MIN_LONG_ID_BYTES
        && value.iter().any(u8::is_ascii_digit)
        && value.iter().all(|&byte| byte.is_ascii_alphanumeric() || b"-_/".contains(&byte))
}
