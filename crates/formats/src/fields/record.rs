//! Collects an event's fields and chooses the ones that supply the canonical fields.

use crate::fields::canonical::Canonical;
use crate::fields::name_table::NameTable;
use crate::fields::names::{Encoding, Meaning, priority};
use crate::limits::MAX_FIELD_COUNT;
use crate::scan::parse_decimal;
use crate::time::timestamp::Timestamp;
use crate::{EnvelopeFormat, Field, Level, LineFormat, Role};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;

const ROLE_COUNT: usize = Role::Other as usize;
const CANONICAL_ROLES: [Role; ROLE_COUNT] = [
    Role::Time,
    Role::Level,
    Role::Message,
    Role::Service,
    Role::TraceId,
    Role::RequestId,
    Role::SpanId,
    Role::ParentSpanId,
];

/// By role: the priority of the field that supplies it (0 if none does) and that field's index.
#[derive(Clone, Copy, Default)]
struct Suppliers {
    priorities: [u8; ROLE_COUNT],
    field_indexes: [u32; ROLE_COUNT],
}

/// A state that a failed parse returns to.
#[derive(Default)]
pub struct Checkpoint<'a> {
    field_count: usize,
    canonical: Canonical<'a>,
    suppliers: Suppliers,
}

/// A field that could have supplied a canonical one.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub field_index: usize,
    pub role: Role,
    pub priority: u8,
}

pub struct Record<'a> {
    /// Holds unescaped values and dotted names until the next event.
    pub arena: &'a Bump,
    pub names: &'a mut NameTable,
    pub fields: ArenaVec<'a, Field<'a>>,
    pub canonical: Canonical<'a>,
    /// The valid trace IDs that rank as high as the first.
    pub more_trace_ids: ArenaVec<'a, &'a [u8]>,
    suppliers: Suppliers,
    pub format: LineFormat,
    pub envelope: Option<EnvelopeFormat>,
    /// The fields that were not valid for their role, or lost it to a later one. It may list removed fields.
    pub passed_over: ArenaVec<'a, Candidate>,
    /// With other digits, the event could have other fields, in a way that a skeleton cannot check.
    pub depends_on_digits: bool,
}

impl<'a> Record<'a> {
    pub fn new(arena: &'a Bump, names: &'a mut NameTable) -> Record<'a> {
        Record {
            arena,
            names,
            fields: ArenaVec::with_capacity_in(32, arena),
            canonical: Canonical::default(),
            suppliers: Suppliers::default(),
            more_trace_ids: ArenaVec::new_in(arena),
            format: LineFormat::Json,
            envelope: None,
            passed_over: ArenaVec::new_in(arena),
            depends_on_digits: false,
        }
    }

    pub fn is_full(&self) -> bool {
        self.fields.len() >= MAX_FIELD_COUNT
    }

    /// The priority of the field that supplies `role`, or 0.
    pub fn get_priority(&self, role: Role) -> u8 {
        self.suppliers.priorities[role as usize]
    }

    pub fn get_field(&self, role: Role) -> Option<&Field<'a>> {
        let index = self.suppliers.field_indexes[role as usize];
        (self.get_priority(role) > 0).then(|| &self.fields[index as usize])
    }

    pub fn save(&self) -> Checkpoint<'a> {
        Checkpoint {
            field_count: self.fields.len(),
            canonical: self.canonical,
            suppliers: self.suppliers,
        }
    }

    pub fn restore(&mut self, checkpoint: Checkpoint<'a>) {
        self.fields.truncate(checkpoint.field_count);
        self.more_trace_ids.clear();
        (self.canonical, self.suppliers) = (checkpoint.canonical, checkpoint.suppliers);
        // A removed field may have taken the role of an earlier one.
        for role in CANONICAL_ROLES {
            if self.get_priority(role) > 0 {
                self.fields[self.suppliers.field_indexes[role as usize] as usize].role = role;
            }
        }
    }

    /// Gives the request ID's field the role of the trace ID, if the event has none. Call it after the last field.
    pub fn assign_trace_role(&mut self) {
        if self.get_priority(Role::TraceId) == 0 && self.get_priority(Role::RequestId) > 0 {
            self.fields[self.suppliers.field_indexes[Role::RequestId as usize] as usize].role =
                Role::TraceId;
        }
    }

    pub fn clear(&mut self) {
        self.restore(Checkpoint::default());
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
        // In free text, a pair such as `expire_time=…` is what the line is about, and not its own time.
        let is_mention =
            is_derived && meaning.role == Role::Time && meaning.priority < priority::ALTERNATIVE;
        let is_chosen =
            meaning.role != Role::Other && !is_mention && self.choose_value(value, meaning);
        if is_chosen || !self.is_full() {
            self.fields.push(Field {
                name,
                name_id: meaning.name_id,
                value,
                role: if is_chosen { meaning.role } else { Role::Other },
                is_derived,
            });
        }
    }

    /// Adds unnamed text, whatever the field count.
    pub fn add_column(&mut self, value: &'a [u8]) {
        if !value.is_empty() {
            self.fields.push(Field {
                name: b"",
                name_id: 0,
                value,
                role: Role::Other,
                is_derived: false,
            });
        }
    }

    /// Adds a header column whose timestamp is already parsed.
    pub fn add_time(&mut self, value: &'a [u8], timestamp: Timestamp, priority: u8) {
        let mut role = Role::Other;
        if self.claim_role(Role::Time, priority) {
            (role, self.canonical.timestamp) = (Role::Time, Some(timestamp));
        }
        self.fields.push(Field {
            name: b"",
            name_id: 0,
            value,
            role,
            is_derived: false,
        });
    }

    /// Adds a level that is derived from a header column.
    pub fn add_level(&mut self, value: &'a [u8], level: Level, priority: u8) {
        if self.claim_role(Role::Level, priority) {
            self.canonical.level = Some(level);
            self.fields.push(Field {
                name: b"",
                name_id: 0,
                value,
                role: Role::Level,
                is_derived: true,
            });
        }
    }

    /// Appends the text that follows a structured line, such as a stack trace, to the message. It starts a new
    /// line, so that no phrase spans two texts that are not adjacent in the log.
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
                let separator: &[u8] = if text[0] == b'\n' { b"" } else { b"\n" };
                let message: &[u8] = self
                    .arena
                    .alloc_slice_copy(&[message, separator, text].concat());
                let field =
                    &mut self.fields[self.suppliers.field_indexes[Role::Message as usize] as usize];
                (field.value, field.is_derived) = (message, false);
                self.canonical.message = Some(message);
            }
        }
    }

    /// Makes the next field the source of `role`, unless the current source has at least this priority.
    #[inline(always)]
    fn claim_role(&mut self, role: Role, priority: u8) -> bool {
        let current_priority = self.get_priority(role);
        if priority <= current_priority {
            return false;
        }
        let index = &mut self.suppliers.field_indexes[role as usize];
        if current_priority > 0 {
            if role == Role::TraceId {
                self.more_trace_ids.clear();
            }
            let field_index = *index as usize;
            self.fields[field_index].role = Role::Other;
            self.passed_over.push(Candidate {
                field_index,
                role,
                priority: current_priority,
            });
        }
        *index = self.fields.len() as u32;
        self.suppliers.priorities[role as usize] = priority;
        true
    }

    /// Takes `value` as the canonical value if it is valid and outranks the current one.
    #[inline(always)]
    fn choose_value(&mut self, value: &'a [u8], meaning: Meaning) -> bool {
        if meaning.encoding == Encoding::Plain
            && self.get_priority(meaning.role) == 0
            && self.canonical.decode_usual(value, meaning.role).is_some()
        {
            return self.claim_role(meaning.role, meaning.priority);
        }
        self.choose_among_candidates(value, meaning)
    }

    #[inline(never)]
    fn choose_among_candidates(&mut self, value: &'a [u8], meaning: Meaning) -> bool {
        if meaning.encoding == Encoding::Nanoseconds {
            self.canonical.nanoseconds =
                parse_decimal(value).filter(|&nanoseconds| nanoseconds < 1_000_000_000);
            self.depends_on_digits = true;
            return false;
        }
        if meaning.priority <= self.get_priority(meaning.role) {
            if meaning.role == Role::TraceId
                && meaning.priority == self.get_priority(Role::TraceId)
                && !self.is_full()
            {
                let mut other = Canonical::default();
                other.decode(value, meaning, self.arena);
                let is_new = |id: &&[u8]| {
                    Some(*id) != self.canonical.trace_id && !self.more_trace_ids.contains(id)
                };
                let id = other.trace_id.filter(is_new);
                self.more_trace_ids.extend(id);
                self.depends_on_digits = true;
            }
            return false;
        }
        let is_valid = self.canonical.decode(value, meaning, self.arena).is_some();
        if !is_valid && !self.is_full() {
            let Meaning { role, priority, .. } = meaning;
            self.passed_over.push(Candidate {
                field_index: self.fields.len(),
                role,
                priority,
            });
        }
        is_valid && self.claim_role(meaning.role, meaning.priority)
    }
}
