//! Collects an event's fields. `resolve` chooses the ones that supply the canonical fields.

use crate::fields::canonical::Canonical;
use crate::fields::id_slot::{Cue, Offer};
use crate::fields::meaning::Meaning;
use crate::fields::name_table::NameTable;
use crate::fields::rank::{Origin, Rank, priority};
use crate::limits::MAX_FIELD_COUNT;
use crate::tables::equals_any;
use crate::time::timestamp::Timestamp;
use crate::{Alternative, EnvelopeFormat, Field, Level, LineFormat, Nesting, Role, SparseArray};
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

/// By role: the rank of the field that supplies it and that field's index.
#[derive(Clone, Copy, Default)]
pub(super) struct Suppliers {
    pub ranks: [Rank; ROLE_COUNT],
    pub field_indexes: [u32; ROLE_COUNT],
}

/// A state that a failed parse returns to.
#[derive(Default)]
pub struct Checkpoint<'a> {
    field_count: usize,
    trace_id_count: usize,
    canonical: Canonical<'a>,
    suppliers: Suppliers,
}

/// A field that could have supplied a canonical one.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub field_index: usize,
    pub role: Role,
    pub rank: Rank,
}

pub struct Record<'a> {
    /// Holds unescaped values and dotted names until the next event.
    pub arena: &'a Bump,
    pub names: &'a mut NameTable,
    pub fields: ArenaVec<'a, Field<'a>>,
    /// Stands for `fields` if that is empty, which saves copying the fields that a skeleton has created.
    pub skeleton_fields: &'a [Field<'a>],
    pub sparse_arrays: ArenaVec<'a, SparseArray<'a>>,
    pub canonical: Canonical<'a>,
    /// See [`Record::mark_undecided`].
    pub alternatives: ArenaVec<'a, Alternative<'a>>,
    /// Further trace IDs, which may repeat. Each counts unless the first trace ID outranks it.
    pub more_trace_ids: ArenaVec<'a, (&'a [u8], Rank)>,
    pub(super) suppliers: Suppliers,
    /// Who wrote the values that are added next.
    pub origin: Origin,
    /// A pair in the message may supply the service, because the file's logger writes it there.
    pub has_service_in_message: bool,
    /// The source states the service, so a column that may be one leaves no doubt.
    pub has_configured_service: bool,
    /// The file's logger writes no time, so one in the message is not the event's.
    pub is_undated: bool,
    /// The file's logger writes no JSON object after its header.
    pub has_plain_messages: bool,
    /// The file's logger writes an ID in its messages, so a field outside them does not outrank it.
    pub has_id_in_message: bool,
    /// The first byte of the event's text, unless that is JSON.
    pub first_byte: u8,
    /// What says that the values that are added next are IDs.
    pub cue: Cue,
    /// The fields that have the name or the form of a trace or request ID.
    pub offers: ArenaVec<'a, Offer>,
    /// The text goes on after its JSON object, or after a syntax error in it.
    pub has_text_after_object: bool,
    pub format: LineFormat,
    pub envelope: Option<EnvelopeFormat>,
    /// The fields that were not valid for their role, or lost it to a later one. It may list removed fields.
    pub passed_over: ArenaVec<'a, Candidate>,
    /// With other digits, the event could have other fields, in a way that a skeleton cannot check.
    pub depends_on_digits: bool,
}

impl<'a> Record<'a> {
    #[inline(always)]
    pub fn new(arena: &'a Bump, names: &'a mut NameTable) -> Record<'a> {
        Record {
            arena,
            names,
            fields: ArenaVec::with_capacity_in(32, arena),
            skeleton_fields: &[],
            sparse_arrays: ArenaVec::new_in(arena),
            canonical: Canonical::default(),
            alternatives: ArenaVec::new_in(arena),
            more_trace_ids: ArenaVec::new_in(arena),
            suppliers: Suppliers::default(),
            origin: Origin::Record,
            has_service_in_message: false,
            has_configured_service: false,
            is_undated: false,
            has_plain_messages: false,
            has_id_in_message: false,
            first_byte: b'{',
            cue: Cue::Name,
            offers: ArenaVec::new_in(arena),
            has_text_after_object: false,
            format: LineFormat::Json,
            envelope: None,
            passed_over: ArenaVec::new_in(arena),
            depends_on_digits: false,
        }
    }

    /// The fields of the event, whether a parser or a skeleton has created them.
    #[inline(always)]
    pub fn get_fields(&self) -> &[Field<'a>] {
        match self.fields.is_empty() {
            true => self.skeleton_fields,
            false => &self.fields,
        }
    }

    pub fn is_full(&self) -> bool {
        self.fields.len() >= MAX_FIELD_COUNT
    }

    /// The rank of the field that supplies `role`.
    #[inline]
    pub fn get_rank(&self, role: Role) -> Rank {
        self.suppliers.ranks[role as usize]
    }

    #[inline]
    pub fn has(&self, role: Role) -> bool {
        self.get_rank(role) != Rank::NONE
    }

    pub fn get_field(&self, role: Role) -> Option<&Field<'a>> {
        let index = self.suppliers.field_indexes[role as usize];
        self.has(role).then(|| &self.fields[index as usize])
    }

    /// Whether the record states a level, other than a syslog severity, which a transport may set for all lines.
    #[inline]
    pub fn has_own_level(&self) -> bool {
        self.get_field(Role::Level)
            .map_or(self.canonical.level.is_some(), |field| {
                !matches!(field.value, [b'0'..=b'9'])
            })
    }

    /// Whether a name, and not only a value's form, marks a trace or request ID as the event's own.
    pub fn has_labelled_id(&self) -> bool {
        let rank = self
            .get_rank(Role::TraceId)
            .max(self.get_rank(Role::RequestId));
        rank > Rank::new(Origin::Message, priority::LAST_RESORT)
    }

    /// Whether the fields are those of an event, and not of data that the event before it shows.
    pub fn is_log_record(&self) -> bool {
        let has = |role| self.get_rank(role) >= Rank::new(Origin::Record, priority::NESTED);
        has(Role::Time) || (has(Role::Level) && has(Role::Message))
    }

    /// The first field that is called `name`.
    pub fn find_field(&self, name: &[u8]) -> Option<&Field<'a>> {
        self.fields.iter().find(|field| field.name == name)
    }

    /// Calls `add` to add values that `origin` wrote.
    #[inline(always)]
    pub fn with_origin<T>(&mut self, origin: Origin, add: impl FnOnce(&mut Self) -> T) -> T {
        let previous = std::mem::replace(&mut self.origin, origin);
        let result = add(self);
        self.origin = previous;
        result
    }

    pub fn save(&self) -> Checkpoint<'a> {
        Checkpoint {
            field_count: self.fields.len(),
            trace_id_count: self.more_trace_ids.len(),
            canonical: self.canonical,
            suppliers: self.suppliers,
        }
    }

    pub fn restore(&mut self, checkpoint: Checkpoint<'a>) {
        self.fields.truncate(checkpoint.field_count);
        (self.sparse_arrays).retain(|array| array.first_field_index < checkpoint.field_count);
        self.more_trace_ids.truncate(checkpoint.trace_id_count);
        (self.offers).retain(|offer| offer.field_index < checkpoint.field_count);
        (self.canonical, self.suppliers) = (checkpoint.canonical, checkpoint.suppliers);
        // A removed field may have taken the role of an earlier one.
        for role in CANONICAL_ROLES {
            if self.has(role) {
                self.fields[self.suppliers.field_indexes[role as usize] as usize].role = role;
            }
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

    /// Adds a derived field that its position names, unless its value is empty or `-`.
    #[inline]
    pub fn add_column_value(&mut self, name: &'static str, value: &'a [u8]) {
        if !matches!(value, [] | [b'-']) {
            let meaning = self.names.look_up_constant(name);
            self.add(name.as_bytes(), value, true, meaning);
        }
    }

    /// Adds a field. Past [`MAX_FIELD_COUNT`], only a field that supplies a canonical one is kept, so the
    /// caller must keep the remaining text searchable with [`Record::add_column`].
    #[inline(always)]
    pub fn add(&mut self, name: &'a [u8], value: &'a [u8], is_derived: bool, meaning: Meaning) {
        let is_chosen = meaning.role != Role::Other && self.offer_value(value, is_derived, meaning);
        if is_chosen || !self.is_full() {
            self.fields.push(Field {
                name,
                name_id: meaning.name_id,
                value,
                role: if is_chosen { meaning.role } else { Role::Other },
                is_derived,
                is_mention: self.origin <= Origin::Message,
                nesting: Nesting::default(),
            });
        }
    }

    /// The path of a container's log names its own pod. A line that names one, as a controller's does, only mentions it.
    pub fn mark_pod_mentions(&mut self) {
        let names_pod = |name: &[u8]| {
            equals_any(name, &["namespace", "pod", "container"]) || name.starts_with(b"pod_labels.")
        };
        for field in self.fields.iter_mut().filter(|field| names_pod(field.name)) {
            field.is_mention = true;
        }
    }

    #[inline(always)]
    fn add_unnamed(&mut self, value: &'a [u8], role: Role, is_derived: bool) {
        self.fields.push(Field {
            name: b"",
            name_id: 0,
            value,
            role,
            is_derived,
            is_mention: false,
            nesting: Nesting::default(),
        });
    }

    /// Adds unnamed text, whatever the field count.
    pub fn add_column(&mut self, value: &'a [u8]) {
        if !value.is_empty() {
            self.add_unnamed(value, Role::Other, false);
        }
    }

    /// Adds a header column whose timestamp is already parsed.
    pub fn add_time(
        &mut self,
        value: &'a [u8],
        timestamp: Timestamp,
        is_derived: bool,
        rank: Rank,
    ) {
        let mut role = Role::Other;
        if self.claim_role(Role::Time, rank) {
            (role, self.canonical.timestamp) = (Role::Time, Some(timestamp));
        }
        self.add_unnamed(value, role, is_derived);
    }

    /// Adds a level that is derived from a header column.
    pub fn add_level(&mut self, value: &'a [u8], level: Level, rank: Rank) {
        if self.claim_role(Role::Level, rank) {
            self.canonical.level = Some(level);
            self.add_unnamed(value, Role::Level, true);
        }
    }

    /// Adds `text` as the message, or as unnamed text if a field is the message.
    pub fn add_fallback_message(&mut self, text: &'a [u8]) {
        self.add(
            b"",
            text,
            false,
            Meaning::new(Role::Message, priority::LAST_RESORT),
        );
    }

    /// Appends the text that follows a structured line, such as a stack trace, to the message. It starts a new
    /// line, so that no phrase spans two texts that are not adjacent in the log.
    pub fn extend_message(&mut self, text: &'a [u8]) {
        match self.canonical.message {
            _ if text.is_empty() => {}
            None => self.add_fallback_message(text.trim_ascii_start()),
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
}
