//! Chooses the value of each canonical field: the first valid one of the highest [`Rank`].

use crate::fields::canonical::Canonical;
use crate::fields::id_slot::{Cue, Offer};
use crate::fields::meaning::{Encoding, Meaning};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::{Candidate, Record};
use crate::id::carrier::Carrier;
use crate::id::is_unpadded_id;
use crate::id::key::{fingerprint_trace_id, spell_id};
use crate::limits::MAX_FIELD_COUNT;
use crate::scan::parse_decimal;
use crate::tables::equals_any;
use crate::tables::names::RECEIVED_TRACEPARENT_NAMES;
use crate::{Format, Role};
use bumpalo::collections::Vec as ArenaVec;
use foldhash::HashSet;

/// The rank of a trace ID that counts beside any other.
const LISTED_RANK: Rank = Rank::new(Origin::Protocol, priority::CONFIGURED);

impl<'a> Record<'a> {
    /// Takes `value`, which is that of the next field, as the canonical value if it is valid and outranks the
    /// current one.
    #[inline(always)]
    pub(super) fn offer_value(
        &mut self,
        value: &'a [u8],
        is_derived: bool,
        meaning: Meaning,
    ) -> bool {
        if matches!(meaning.role, Role::TraceId | Role::RequestId) {
            self.add_offer(meaning);
        }
        let is_usual = meaning.encoding == Encoding::Plain
            && !self.has(meaning.role)
            && match meaning.role {
                Role::Time => !is_derived,
                Role::Service => self.origin > Origin::Message,
                _ => self.origin > Origin::Client,
            };
        if is_usual && self.canonical.decode_usual(value, meaning.role).is_some() {
            self.set_supplier(meaning.role, Rank::new(self.origin, meaning.priority));
            return true;
        }
        self.choose_among_candidates(value, is_derived, meaning)
    }

    #[inline(never)]
    fn add_offer(&mut self, meaning: Meaning) {
        if (self.origin > Origin::Client || self.cue == Cue::NameAfterClientWord) && !self.is_full()
        {
            if self.offers.capacity() == 0 {
                self.offers = ArenaVec::with_capacity_in(4, self.arena);
            }
            self.offers.push(Offer {
                field_index: self.fields.len(),
                origin: self.origin,
                meaning,
                cue: self.cue,
            });
        }
    }

    /// The rank of `value`, or `None` if who wrote it may not supply its role.
    fn find_rank(&self, value: &[u8], is_derived: bool, meaning: Meaning) -> Option<Rank> {
        let Meaning { role, priority, .. } = meaning;
        let (origin, priority) = match (role, self.origin) {
            (_, Origin::Client) => return None,
            (_, origin) if priority == priority::CONFIGURED => (origin, priority),
            // In free text, a pair such as `expire_time=…` is what the line is about, and not its own time.
            (Role::Time, _) if is_derived && priority < priority::ALTERNATIVE => return None,
            (Role::Time, Origin::Message) if self.is_undated => return None,
            // A shipper's time has a zone, as a container runtime's does.
            (Role::Time, Origin::Embedded) => (Origin::Message, priority),
            (Role::Service, Origin::Message) if !self.has_service_in_message => return None,
            // The scales of level numbers overlap, and names have one meaning. A transport may set a digit for all lines.
            (Role::Level, origin)
                if value.first().is_some_and(u8::is_ascii_digit)
                    && meaning.encoding == Encoding::Plain =>
            {
                (origin, priority.min(priority::NESTED))
            }
            (_, origin) => (origin, priority),
        };
        Some(Rank::new(origin, priority))
    }

    #[inline(never)]
    fn choose_among_candidates(
        &mut self,
        value: &'a [u8],
        is_derived: bool,
        meaning: Meaning,
    ) -> bool {
        let (role, Some(rank)) = (meaning.role, self.find_rank(value, is_derived, meaning)) else {
            return false;
        };
        if meaning.encoding == Encoding::Nanoseconds {
            self.canonical.nanoseconds =
                parse_decimal(value).filter(|&nanoseconds| nanoseconds < 1_000_000_000);
            self.depends_on_digits = true;
            return false;
        }
        let is_chosen = match role {
            Role::TraceId => self.offer_trace_ids(value, meaning, rank),
            // `level_choice` compares the number with the name.
            Role::Level if rank <= self.get_rank(role) && matches!(value, [b'1'..=b'9', _, ..]) => {
                false
            }
            // `prevalent` and `name_choice` compare it with the supplier.
            Role::Level | Role::Service
                if rank <= self.get_rank(role) && rank.has_origin_of(self.get_rank(role)) =>
            {
                false
            }
            _ if rank <= self.get_rank(role) => return false,
            _ => {
                self.canonical.decode(value, meaning, self.arena).is_some()
                    && self.claim_role(role, rank)
            }
        };
        if !is_chosen && !self.is_full() {
            self.passed_over.push(Candidate {
                field_index: self.fields.len(),
                role,
                rank,
            });
        }
        is_chosen
    }

    /// Like [`Record::offer_value`] for one trace ID or a list of them. Those that do not become the first are
    /// kept as further IDs, unless the first outranks them.
    fn offer_trace_ids(&mut self, value: &'a [u8], meaning: Meaning, rank: Rank) -> bool {
        let is_listed = meaning.encoding == Encoding::IdList;
        if rank < self.get_rank(Role::TraceId) && !is_listed {
            return false;
        }
        let is_list = matches!(meaning.encoding, Encoding::Plain | Encoding::IdList)
            && value.contains(&b',')
            || is_listed && value.iter().any(|byte| b" [".contains(byte));
        let elements = value
            .split(|byte| is_list && b", []()'\"".contains(byte))
            .take(MAX_FIELD_COUNT);
        let mut is_chosen = false;
        for element in elements {
            if !is_chosen
                && rank > self.get_rank(Role::TraceId)
                && self
                    .canonical
                    .decode(element, meaning, self.arena)
                    .is_some()
            {
                is_chosen = self.claim_role(Role::TraceId, rank);
                if !is_listed {
                    continue;
                }
            }
            let mut other = Canonical::default();
            if self.more_trace_ids.len() < MAX_FIELD_COUNT
                && other.decode(element, meaning, self.arena).is_some()
            {
                self.more_trace_ids.extend(
                    other
                        .trace_id
                        .map(|id| (id, if is_listed { LISTED_RANK } else { rank })),
                );
            }
        }
        is_chosen
    }

    #[inline(always)]
    fn set_supplier(&mut self, role: Role, rank: Rank) {
        self.suppliers.field_indexes[role as usize] = self.fields.len() as u32;
        self.suppliers.ranks[role as usize] = rank;
    }

    /// Makes the next field the source of `role`, unless the current source has at least this rank.
    #[inline(always)]
    pub(super) fn claim_role(&mut self, role: Role, rank: Rank) -> bool {
        if rank <= self.get_rank(role) {
            return false;
        }
        if self.has(role) {
            self.release_role(role);
        }
        self.set_supplier(role, rank);
        true
    }

    pub(super) fn release_role(&mut self, role: Role) {
        let field_index = self.suppliers.field_indexes[role as usize] as usize;
        self.fields[field_index].role = Role::Other;
        let rank = std::mem::take(&mut self.suppliers.ranks[role as usize]);
        self.passed_over.push(Candidate {
            field_index,
            role,
            rank,
        });
    }

    pub(super) fn get_supplier_index(&self, role: Role) -> Option<usize> {
        self.has(role)
            .then(|| self.suppliers.field_indexes[role as usize] as usize)
    }

    /// Makes the field at `index` supply the role of `meaning` in place of the current one, if its value is valid.
    pub(super) fn replace_supplier(&mut self, index: usize, meaning: Meaning) -> bool {
        let (role, rank) = (meaning.role, self.get_rank(meaning.role));
        if self
            .canonical
            .decode(self.fields[index].value, meaning, self.arena)
            .is_none()
        {
            self.depends_on_digits = true;
            return false;
        }
        self.release_role(role);
        self.fields[index].role = role;
        self.suppliers.field_indexes[role as usize] = index as u32;
        self.suppliers.ranks[role as usize] = rank;
        // It may have been passed over before, which would keep its digits fixed in a skeleton.
        self.passed_over
            .retain(|candidate| candidate.field_index != index);
        true
    }

    /// Makes the field at `index` supply the time as a protocol's, unless it is invalid or the source names another field.
    pub fn take_protocol_time(&mut self, index: usize) -> bool {
        let rank = Rank::new(Origin::Protocol, priority::USUAL);
        let is_taken = self.get_rank(Role::Time) < rank
            && (self
                .canonical
                .decode_usual(self.fields[index].value, Role::Time))
            .is_some();
        if is_taken {
            if self.has(Role::Time) {
                self.release_role(Role::Time);
            }
            self.fields[index].role = Role::Time;
            self.suppliers.field_indexes[Role::Time as usize] = index as u32;
            self.suppliers.ranks[Role::Time as usize] = rank;
        }
        is_taken
    }

    /// Leaves the record without a value for `role`.
    pub(super) fn remove_role(&mut self, role: Role) {
        if self.has(role) {
            self.release_role(role);
        }
        self.canonical.clear(role);
    }

    /// Removes the values of `roles`, which the source has none of.
    #[cold]
    fn remove_roles(&mut self, roles: &[Role]) {
        for &role in roles {
            self.remove_role(role);
            for field in self.fields.iter_mut().filter(|field| field.role == role) {
                field.role = Role::Other;
            }
            self.passed_over.retain(|candidate| candidate.role != role);
            self.offers.retain(|offer| offer.meaning.role != role);
            if role == Role::TraceId {
                self.more_trace_ids.clear();
            }
        }
    }

    /// Takes the parent of the record's span from a `parentId` without leading zeros, or else from a received `traceparent`
    /// of the same trace. Any other `traceparent` may be that of an outgoing call, whose span is a child.
    #[cold]
    fn find_missing_parent(&mut self) {
        for position in 0..self.passed_over.len() {
            let Candidate {
                field_index,
                role,
                rank,
            } = self.passed_over[position];
            let Some(&field) = self
                .fields
                .get(field_index)
                .filter(|_| !self.has(Role::ParentSpanId))
            else {
                continue;
            };
            if role == Role::ParentSpanId
                && self.names.look_up(field.name).meaning.role == role
                && is_unpadded_id(field.value)
                && !field.value.iter().all(u8::is_ascii_digit)
                && self
                    .canonical
                    .decode(
                        field.value,
                        Meaning::new(role, priority::FALLBACK),
                        self.arena,
                    )
                    .is_some()
            {
                self.fields[field_index].role = role;
                self.suppliers.field_indexes[role as usize] = field_index as u32;
                self.suppliers.ranks[role as usize] = rank;
            } else if equals_any(field.name, &RECEIVED_TRACEPARENT_NAMES)
                && let Some(carrier) = Carrier::parse_traceparent(field.value)
            {
                self.depends_on_digits = true;
                let parent = (carrier.parent_span_id).and_then(|id| spell_id(id, self.arena));
                let trim_zeros =
                    |id: &'a [u8]| &id[id.iter().take_while(|&&byte| byte == b'0').count()..];
                if Some(carrier.trace_id) == self.canonical.trace_id
                    && parent.map(trim_zeros) != self.canonical.span_id.map(trim_zeros)
                {
                    self.canonical.parent_span_id = parent;
                }
            }
        }
    }

    /// Settles what depends on both the trace IDs and the request ID. Call it after the last field.
    #[inline]
    pub fn resolve_ids(&mut self, format: &Format) {
        if !format.absent_roles.is_empty() {
            self.remove_roles(&format.absent_roles);
        }
        self.choose_ids(format);
        if !self.passed_over.is_empty()
            && self.has(Role::SpanId)
            && !format.absent_roles.contains(&Role::ParentSpanId)
        {
            self.find_missing_parent();
        }
        if !self.has(Role::TraceId) && self.has(Role::RequestId) {
            self.fields[self.suppliers.field_indexes[Role::RequestId as usize] as usize].role =
                Role::TraceId;
        }
        if !self.more_trace_ids.is_empty() {
            let first_rank = self.get_rank(Role::TraceId);
            self.more_trace_ids.retain(|&(_, rank)| rank >= first_rank);
        }
    }

    /// The distinct trace IDs other than the first.
    #[inline(always)]
    pub fn list_more_trace_ids(&self) -> &'a [&'a [u8]] {
        if self
            .more_trace_ids
            .iter()
            .all(|&(id, _)| Some(id) == self.canonical.trace_id)
        {
            return &[];
        }
        self.collect_distinct_trace_ids()
    }

    #[cold]
    fn collect_distinct_trace_ids(&self) -> &'a [&'a [u8]] {
        let mut keys: HashSet<_> = self
            .canonical
            .trace_id
            .iter()
            .map(|id| fingerprint_trace_id(0, id))
            .collect();
        let ids = self
            .more_trace_ids
            .iter()
            .map(|&(id, _)| id)
            .filter(|id| keys.insert(fingerprint_trace_id(0, id)));
        self.arena.alloc_slice_copy(&ids.collect::<Vec<_>>())
    }
}
