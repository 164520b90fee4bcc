//! Chooses an event's trace and request ID among its candidates, by their slots and by the file's [`crate::profile`]. If the
//! evidence leaves several, the event is undecided and keeps them all. `journal/design/id-profile.md` has the reasons.

use crate::fields::id_slot::{Cue, IdCandidate, Offer, Position};
use crate::fields::meaning::{Encoding, fold_name};
use crate::fields::rank::{Origin, priority};
use crate::fields::record::{Candidate, Record};
use crate::id::is_uuid;
use crate::id::key::fingerprint_trace_id;
use crate::profile::Verdict;
use crate::tables::names::{PROPAGATED_REQUEST_SUFFIX, RESPONSE_OBJECTS, SENT_REQUEST_OBJECTS};
use crate::{Format, LineFormat, Reading, Role};
use bumpalo::collections::Vec as ArenaVec;

/// An event with more trace IDs is a batch, which is in all of those traces.
const MAX_COMPARED_TRACE_IDS: usize = 8;
/// The length of 64 bits in hex.
const LOW_HALF_BYTES: usize = 16;

/// A candidate that the profile does not rule out.
#[derive(Clone, Copy)]
struct Contender<'a> {
    candidate: IdCandidate<'a>,
    is_usual: bool,
    /// See [`crate::profile::Profile::is_leading`].
    is_leading: bool,
    /// It may be no ID of the event even if it is the only one.
    is_doubtful: bool,
}

impl<'a> std::ops::Deref for Contender<'a> {
    type Target = IdCandidate<'a>;

    fn deref(&self) -> &IdCandidate<'a> {
        &self.candidate
    }
}

impl Contender<'_> {
    fn is_configured(&self) -> bool {
        self.offer.meaning.priority == priority::CONFIGURED
    }

    fn get_height(&self) -> u8 {
        self.slot.position.get_height()
    }

    /// Whether the evidence for this one, which is the likeliest, rules out `other`.
    /// `is_other_loggers` is [`crate::profile::Profile::is_other_loggers`] for this one.
    fn dismisses(&self, other: &Contender<'_>, is_other_loggers: bool) -> bool {
        let (is_lower, is_higher) = (
            other.get_height() < self.get_height(),
            other.get_height() > self.get_height(),
        );
        let is_top = self.get_height() == Position::Field.get_height();
        // A rare value as high as the usual one may be the event's own if it has the logger's name or is a received header.
        let is_peer = !is_lower
            && other.slot.position.is_in_message()
            && ((other.slot.name, other.slot.position) == (self.slot.name, self.slot.position)
                || !other.slot.is_member
                    && fold_name(other.slot.name) == PROPAGATED_REQUEST_SUFFIX.as_bytes());
        let has_profile = !is_other_loggers && !is_peer;
        self.is_standard && !other.is_standard
            || self.is_usual && other.is_doubtful
            || has_profile && self.is_usual && !other.is_usual && !is_higher
            || has_profile && self.is_leading && !other.is_leading && !is_higher
            || is_lower && (self.is_configured() || other.slot.position == Position::Foreign)
            || has_profile
                && is_lower
                && self.is_usual
                && (is_top || other.slot.position == Position::Inside)
            || other.is_carrier()
                && !self.is_carrier()
                && (self.is_usual || self.slot.position == Position::Context)
    }

    /// Whether `other` is the event's own ID too: another name of the logger's, or another trace of a batch.
    fn includes(&self, other: &Contender<'_>, message: &[u8]) -> bool {
        let is_context =
            |it: &Contender<'_>| it.get_height() >= Position::Context.get_height() && !it.is_bare();
        if self.is_standard && other.is_standard {
            true
        } else if self.slot == other.slot {
            self.slot.is_trace && (!self.slot.is_member || self.is_beside(other, message))
        } else {
            self.is_usual
                && other.is_usual
                && self.is_leading == other.is_leading
                && !(is_request_id_name(self.slot.name) && is_request_id_name(other.slot.name))
                && (self.is_beside(other, message)
                    || !self.slot.is_trace && is_context(self) && is_context(other))
        }
    }

    /// Whether this trace ID may be one that the event only mentions, given the event's `request`.
    fn may_be_mention(&self, request: &Contender<'_>, message: &[u8]) -> bool {
        let is_received_header = self.slot.position == Position::Context
            && (self.is_carrier()
                || self.get_path().is_empty()
                || self.get_path().ends_with(b"headers."));
        !(self.is_standard
            || self.is_usual
            || self.is_configured()
            || is_received_header
            || request.slot.position == Position::Foreign
            || self.is_beside(request, message))
    }

    /// Whether this trace ID, which [`Contender::may_be_mention`], surely is another request's.
    fn is_mention(&self, request: &Contender<'_>) -> bool {
        let mut objects = self.slot.name.split(|&byte| byte == b'.');
        let is_response = self.slot.position == Position::Foreign
            && objects
                .clone()
                .any(|object| RESPONSE_OBJECTS.contains(object))
            && !objects.any(|object| SENT_REQUEST_OBJECTS.contains(object));
        // If the header has the event's UUID, the file's trace IDs are those.
        is_response || request.slot.position == Position::Column && is_uuid(self.id)
    }

    /// The key of a source that says whether this is the event's ID.
    fn get_setting(&self) -> &'static str {
        match self.slot.is_trace {
            _ if self.slot.name.is_empty() || self.is_configured() => "extract",
            true => "fields.trace_id",
            false => "fields.request_id",
        }
    }
}

/// A logger writes no two values under spellings of this name, so the second is an SDK's.
fn is_request_id_name(name: &[u8]) -> bool {
    let folded = name
        .iter()
        .filter(|byte| !b"_- ".contains(byte))
        .map(u8::to_ascii_lowercase);
    folded.clone().eq(*b"requestid") || folded.eq(*b"reqid")
}

/// Whether the two are spellings of one ID, or one is the low half of the other.
fn is_same_id(left: &[u8], right: &[u8]) -> bool {
    let is_low_half =
        |half: &[u8], whole: &[u8]| half.len() == LOW_HALF_BYTES && whole.ends_with(half);
    is_low_half(left, right)
        || is_low_half(right, left)
        || fingerprint_trace_id(0, left) == fingerprint_trace_id(0, right)
}

/// The outcome for one role.
struct Choice<'a> {
    best: Option<Contender<'a>>,
    /// Each may be the ID in place of `best`.
    rivals: ArenaVec<'a, Contender<'a>>,
    /// Further traces that the event is in.
    batch: ArenaVec<'a, &'a [u8]>,
}

impl<'a> Record<'a> {
    /// Call it before [`Record::choose_ids`] if no newline follows the event's `text`. An ID at its end is then none if it
    /// is shorter than the file's others: the writer's buffer has the rest. One of 64 bits may also be whole.
    #[cold]
    pub fn remove_cut_id(&mut self, text: &[u8], format: &Format) {
        let is_cut = |offer: &Offer| {
            let id = self.fields[offer.field_index].value;
            let profile = &format.context.layout.profile;
            id.as_ptr_range().end == text.as_ptr_range().end
                && profile.is_short_id(id, offer.meaning.role == Role::TraceId)
        };
        let Some(index) = self.offers.iter().position(is_cut) else {
            return;
        };
        let (role, field_index) = (
            self.offers[index].meaning.role,
            self.offers[index].field_index,
        );
        let is_supplier = self.get_supplier_index(role) == Some(field_index);
        if is_supplier
            && role == Role::TraceId
            && self.fields[field_index].value.len() == LOW_HALF_BYTES
        {
            let reading = Reading::Ids {
                trace_id: None,
                request_id: self.canonical.request_id,
            };
            return self.mark_undecided(reading, None);
        }
        if is_supplier {
            self.remove_role(role);
        }
        self.offers.remove(index);
    }

    /// Call it after the last field.
    #[inline]
    pub fn choose_ids(&mut self, format: &Format) {
        let is_plain = |offer: &Offer| offer.cue == Cue::Name && self.has(offer.meaning.role);
        let is_standard_trace = |offer: &Offer| {
            offer.meaning.role == Role::TraceId
                && offer.origin >= Origin::Record
                && offer.meaning.priority > priority::NESTED
                && !self.fields[offer.field_index].is_derived
        };
        let is_settled = match &self.offers[..] {
            [] => true,
            [offer] => is_plain(offer) || matches!(offer.cue, Cue::Column(Position::Column, _)),
            [first, second] => {
                first.meaning.role != second.meaning.role
                    && is_plain(first)
                    && is_plain(second)
                    && (is_standard_trace(first) || is_standard_trace(second))
            }
            _ => false,
        };
        if !is_settled && !self.is_full() && self.format != LineFormat::Otlp {
            self.compare_ids(format);
        }
    }

    #[inline(never)]
    fn compare_ids(&mut self, format: &Format) {
        let contenders = self.list_contenders(format);
        let message = self.canonical.message.unwrap_or_default();
        let is_batch = self.is_batch();
        let mut trace = self.choose_id(if is_batch { &[] } else { &contenders }, true, format);
        let mut request = self.choose_id(&contenders, false, format);
        // The trace ID that the event may only mention.
        let mut mention = None;
        if let (Some(best), Some(own)) = (trace.best, request.best)
            && best.may_be_mention(&own, message)
        {
            self.depends_on_digits = true;
            let is_copy = |other: &Contender<'_>| {
                is_same_id(best.id, other.id)
                    && !(other.slot.is_trace && other.may_be_mention(&own, message))
            };
            if contenders.iter().any(is_copy) {
                // A value that is the event's own has the same ID.
            } else if best.is_mention(&own) || format.names_role(Role::TraceId) {
                trace.best = None;
            } else if own.is_usual
                && (best.slot.is_member || best.get_height() < Position::End.get_height())
            {
                trace.rivals.extend(trace.best.take());
            } else {
                mention = Some(best);
            }
        }
        if !is_batch {
            self.set_id(Role::TraceId, trace.best);
            let rank = self.get_rank(Role::TraceId);
            self.more_trace_ids.clear();
            (self.more_trace_ids).extend(
                trace
                    .batch
                    .iter()
                    .filter(|_| trace.best.is_some())
                    .map(|&id| (id, rank)),
            );
        }
        self.set_id(Role::RequestId, request.best);
        let (trace_id, request_id) = (self.canonical.trace_id, self.canonical.request_id);
        // Beside a certain trace ID, a value that may be no ID at all is not worth the doubt.
        request
            .rivals
            .retain(|rival| !rival.is_doubtful || trace_id.is_none());
        for rival in &trace.rivals {
            let reading = Reading::Ids {
                trace_id: Some(rival.id),
                request_id,
            };
            self.mark_undecided(reading, Some(rival.get_setting()));
        }
        if let Some(mention) = mention {
            self.mark_undecided(
                Reading::Ids {
                    trace_id: None,
                    request_id,
                },
                Some(mention.get_setting()),
            );
        }
        for rival in &request.rivals {
            let trace_id = trace_id.filter(|_| mention.is_none());
            let reading = Reading::Ids {
                trace_id,
                request_id: Some(rival.id),
            };
            self.mark_undecided(reading, Some(rival.get_setting()));
        }
        // A skeleton keeps the values that were passed over as valid or invalid as they are.
        for offer in self
            .offers
            .iter()
            .filter(|offer| self.fields[offer.field_index].role == Role::Other)
        {
            self.passed_over.push(Candidate {
                field_index: offer.field_index,
                role: offer.meaning.role,
                rank: Default::default(),
            });
        }
    }

    /// Whether the event lists its traces.
    fn is_batch(&self) -> bool {
        let offers = self
            .offers
            .iter()
            .filter(|offer| offer.meaning.role == Role::TraceId);
        let is_list = |offer: &Offer| {
            let field = &self.fields[offer.field_index];
            offer.cue == Cue::Name
                && (offer.meaning.encoding == Encoding::IdList
                    || field.nesting.depth > 0
                    || field.value.contains(&b','))
        };
        offers.clone().count() > MAX_COMPARED_TRACE_IDS || offers.clone().any(is_list)
    }

    /// The candidates, without those whose cue or value is too weak for their file.
    fn list_contenders(&self, format: &Format) -> ArenaVec<'a, Contender<'a>> {
        let (profile, candidates) = (&format.context.layout.profile, self.list_id_candidates());
        let labelled = candidates
            .iter()
            .filter(|it| it.offer.cue == Cue::Name && !it.is_words);
        let has_label = labelled.clone().next().is_some();
        let has_standard_label = labelled.clone().any(|it| it.is_standard);
        let has_usual_label = labelled
            .clone()
            .any(|it| profile.judge_slot(it) == Verdict::Own);
        let admit = |&candidate: &IdCandidate<'a>| {
            let slot_verdict = profile.judge_slot(&candidate);
            let unknown = profile.judge_unusual_slot();
            let verdict = match candidate.offer.cue {
                _ if candidate.offer.meaning.priority == priority::CONFIGURED => Verdict::Own,
                // `invalid body {…}` has the bytes of `Slow query {…}`, even in the usual slot.
                Cue::NameAfterClientWord if slot_verdict == Verdict::Own => Verdict::Undecided,
                _ if slot_verdict == Verdict::Own => Verdict::Own,
                Cue::Name => Verdict::Own,
                Cue::Column(Position::Column, _) if has_usual_label => Verdict::Other,
                Cue::Column(Position::Column, _) => Verdict::Own,
                _ if has_standard_label && !candidate.slot.is_trace || has_usual_label => {
                    Verdict::Other
                }
                // A UUID before a label is a tenant, a session or an order, unless that label is rare.
                Cue::Column(..)
                    if has_label && !candidate.slot.is_trace && slot_verdict == Verdict::Other =>
                {
                    Verdict::Other
                }
                Cue::Column(Position::AfterVerb, _) => slot_verdict,
                _ => slot_verdict.max(unknown),
            };
            let verdict = match candidate.is_words {
                true => verdict.min(profile.judge_words(&candidate)),
                false => verdict,
            };
            (verdict != Verdict::Other).then_some(Contender {
                candidate,
                is_usual: slot_verdict == Verdict::Own,
                is_leading: slot_verdict == Verdict::Own && profile.is_leading(&candidate),
                is_doubtful: verdict == Verdict::Undecided,
            })
        };
        ArenaVec::from_iter_in(candidates.iter().filter_map(admit), self.arena)
    }

    fn choose_id(
        &mut self,
        contenders: &[Contender<'a>],
        is_trace: bool,
        format: &Format,
    ) -> Choice<'a> {
        let message = self.canonical.message.unwrap_or_default();
        let contenders = contenders.iter().filter(|it| it.slot.is_trace == is_trace);
        // The source's `fields` outrank a shipped record, and that outranks the shipper's.
        let get_tier = |it: &Contender<'_>| (it.is_configured(), it.offer.origin > Origin::Record);
        let top_tier = contenders
            .clone()
            .filter(|it| !it.is_doubtful)
            .map(get_tier)
            .max();
        let contenders = contenders.filter(|it| Some(get_tier(it)) >= top_tier);
        let get_order = |it: &&Contender<'_>| {
            (
                it.is_standard,
                it.is_usual,
                it.is_leading,
                it.get_height(),
                it.get_rank(),
            )
        };
        let best = contenders
            .clone()
            .filter(|it| !it.is_doubtful)
            .rev()
            .max_by_key(get_order);
        let mut choice = Choice {
            best: best.copied(),
            rivals: ArenaVec::new_in(self.arena),
            batch: ArenaVec::new_in(self.arena),
        };
        let profile = &format.context.layout.profile;
        let role = if is_trace {
            Role::TraceId
        } else {
            Role::RequestId
        };
        let is_settled_by_config =
            format.names_role(role) && !best.is_some_and(Contender::is_configured);
        for other in contenders.filter(|it| best.is_none_or(|best| !std::ptr::eq(best, *it))) {
            match best {
                Some(best) if !other.is_doubtful && best.includes(other, message) => {
                    let is_peer = is_trace && other.get_rank() >= best.get_rank();
                    choice.batch.extend(is_peer.then_some(other.id));
                }
                Some(best) if best.dismisses(other, profile.is_other_loggers(best, self)) => {}
                _ if is_settled_by_config => {}
                Some(best) if is_same_id(best.id, other.id) => self.depends_on_digits = true,
                _ => choice.rivals.push(*other),
            }
        }
        choice
    }

    /// Makes `chosen` supply `role`.
    fn set_id(&mut self, role: Role, chosen: Option<Contender<'a>>) {
        let current = self.get_supplier_index(role);
        if current == chosen.map(|it| it.offer.field_index) {
            return;
        }
        if let Some(index) = current {
            self.remove_role(role);
            // The span ID of a column without a label goes with its trace ID.
            if self.get_supplier_index(Role::SpanId) == Some(index + 1)
                && self.fields[index + 1].name.is_empty()
            {
                self.remove_role(Role::SpanId);
            }
        }
        if let Some(chosen) = chosen {
            let Offer {
                field_index,
                meaning,
                ..
            } = chosen.offer;
            (self.canonical).decode(
                self.fields[field_index].value,
                meaning.as_configured(),
                self.arena,
            );
            self.fields[field_index].role = role;
            self.suppliers.field_indexes[role as usize] = field_index as u32;
            self.suppliers.ranks[role as usize] = chosen.get_rank();
        }
    }
}
