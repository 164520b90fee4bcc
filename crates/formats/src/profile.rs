//! The slots in which a file usually has its trace and request IDs. They depend only on the file's first bytes, which
//! `sample` reads.

mod sample;

pub use sample::{SAMPLE_BYTES, Sample};

use crate::Level;
use crate::fields::id_slot::{Cue, IdCandidate, Position, Slot};
use crate::fields::rank::priority;
use crate::fields::record::Record;
use crate::id::classify::may_be_random_words;
use crate::id::form::IdForm;
use crate::id::is_hex_with_dashes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// A slot of fewer events is not usual.
const MIN_USUAL_COUNT: usize = 2;
/// Words on fewer events may be the ID of the only request so far.
const MIN_PLACEHOLDER_COUNT: usize = 8;
/// Shorter IDs may be counters, whose length varies.
const MIN_HEX_ID_BYTES: usize = 16;
/// An event with more candidates is a batch or a dump, which says nothing about the logger.
const MAX_CANDIDATE_COUNT: usize = 16;

/// What the file's sample says about a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    /// Nothing says that it is the event's ID.
    Other,
    Undecided,
    Own,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    slots: Vec<UsualSlot>,
    /// One bit for the index of each column in which the logger writes an ID without a label.
    column_mask: u16,
    /// Of request IDs, and of trace IDs.
    forms: [ValueForm; 2],
    has_message_slot: bool,
    /// A sampled event has a trace ID in a standard slot.
    has_standard_trace: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct UsualSlot {
    slot: Slot<Vec<u8>>,
    verdict: Verdict,
    /// No other slot of its role has clearly more events.
    is_leading: bool,
    /// By [`classify_start`]: whether the slot is usual in events that start that way.
    usual_starts: [bool; START_KIND_COUNT],
}

const START_KIND_COUNT: usize = 4;

/// An index for how `record` starts. Events with different indexes have different headers, and so different loggers.
fn classify_start(record: &Record<'_>) -> usize {
    match record.first_byte {
        b'{' => 0,
        b'[' => 1,
        b'<' => 2,
        _ => 3,
    }
}

/// What the sampled IDs of one role look like.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ValueForm {
    /// The form of all of them. With [`Verdict::Own`], they are enough to show that its letters are random.
    common: Option<(IdForm, Verdict)>,
    /// There are several, and all have digits, so words are no ID.
    has_digits: bool,
    /// The hash of the words that most events have.
    placeholder: Option<u64>,
    /// The length of several hex IDs, and of all but one, which may be cut.
    hex_length: Option<usize>,
}

impl Profile {
    pub(crate) fn judge_slot(&self, candidate: &IdCandidate<'_>) -> Verdict {
        if let Cue::Column(Position::AfterName | Position::AfterVerb, index) = candidate.offer.cue
            && self.column_mask >> index & 1 == 1
        {
            return Verdict::Own;
        }
        self.find_slot(candidate)
            .map_or(Verdict::Other, |usual| usual.verdict)
    }

    fn find_slot(&self, candidate: &IdCandidate<'_>) -> Option<&UsualSlot> {
        (self.slots.iter()).find(|usual| usual.slot.map_name(Vec::as_slice) == candidate.slot)
    }

    /// Whether no slot of the role of `candidate` has clearly more events than its own.
    pub(crate) fn is_leading(&self, candidate: &IdCandidate<'_>) -> bool {
        self.find_slot(candidate)
            .is_some_and(|usual| usual.is_leading)
    }

    /// Whether the slot of `candidate` is usual, but not in events that start as `record` does.
    pub(crate) fn is_other_loggers(
        &self,
        candidate: &IdCandidate<'_>,
        record: &Record<'_>,
    ) -> bool {
        self.find_slot(candidate)
            .is_some_and(|usual| !usual.usual_starts[classify_start(record)])
    }

    /// For a value that is an ID only in a usual slot. Without a usual slot, the sample shows nothing.
    pub(crate) fn judge_unusual_slot(&self) -> Verdict {
        match self.slots.is_empty() {
            true => Verdict::Undecided,
            false => Verdict::Other,
        }
    }

    /// For a value of words, not all of which are known placeholders.
    pub(crate) fn judge_words(&self, candidate: &IdCandidate<'_>) -> Verdict {
        let form = &self.forms[usize::from(candidate.slot.is_trace)];
        match form.common {
            _ if form.placeholder == Some(xxh3_64(candidate.id)) => Verdict::Other,
            Some((common, verdict)) if IdForm::from_id(candidate.id) == Some(common) => verdict,
            Some((_, Verdict::Own)) => Verdict::Other,
            _ if form.has_digits || !may_be_random_words(candidate.id) => Verdict::Other,
            _ => Verdict::Undecided,
        }
    }

    pub(crate) fn has_fixed_id_length(&self) -> bool {
        self.forms.iter().any(|form| form.hex_length.is_some())
    }

    /// Whether `id` is shorter than the file's hex IDs of its role, which have one length.
    pub(crate) fn is_short_id(&self, id: &[u8], is_trace: bool) -> bool {
        Some(id.len()) < self.forms[usize::from(is_trace)].hex_length
    }

    /// Whether the logger writes an ID in its messages.
    pub(crate) fn has_message_slot(&self) -> bool {
        self.has_message_slot
    }

    /// The `fields` of a source that state this profile, as far as its slots have names.
    pub fn list_fields(&self) -> Vec<(&'static str, String)> {
        let find_name = |is_trace| {
            let slots = (self.slots.iter())
                .filter(|usual| usual.slot.is_trace == is_trace && usual.verdict == Verdict::Own);
            let best =
                slots.max_by_key(|usual| (usual.is_leading, usual.slot.position.get_height()))?;
            Some(String::from_utf8_lossy(&best.slot.name).into_owned())
        };
        let (trace_name, request_name) = (find_name(true), find_name(false));
        let has_no_trace =
            trace_name.is_none() && request_name.is_some() && !self.has_standard_trace;
        let has_name = |name: &String| !name.is_empty();
        let fields = [
            (
                "trace_id",
                trace_name
                    .filter(has_name)
                    .or(has_no_trace.then(String::new)),
            ),
            ("request_id", request_name.filter(has_name)),
        ];
        Vec::from_iter(
            fields
                .into_iter()
                .filter_map(|(key, name)| Some((key, name?))),
        )
    }
}

#[derive(Clone, Debug, Default)]
struct SlotCounts {
    event_count: usize,
    /// The events that are warnings or worse.
    error_count: usize,
    value_hashes: BTreeSet<u64>,
    /// The indexes of the first and the last line that have the slot.
    lines: [usize; 2],
    /// One bit for the index of each column that the slot has been in.
    column_mask: u16,
    /// By [`classify_start`]: the events.
    start_counts: [usize; START_KIND_COUNT],
}

#[derive(Clone, Debug, Default)]
struct ValueCounts {
    ids: BTreeSet<Vec<u8>>,
    /// By hash of a value of words: the events that have it.
    word_counts: BTreeMap<u64, usize>,
}

/// Counts the slots of the sampled events.
#[derive(Clone, Debug, Default)]
struct Census {
    /// All lines so far. An event of several lines that is parsed counts once.
    line_count: usize,
    /// The events with a candidate.
    event_count: usize,
    slots: BTreeMap<Slot<Vec<u8>>, SlotCounts>,
    values: [ValueCounts; 2],
    has_standard_trace: bool,
}

impl Census {
    fn add_record(&mut self, record: &Record<'_>) {
        self.line_count += 1;
        if record.is_full() || record.offers.len() > MAX_CANDIDATE_COUNT {
            return;
        }
        let mut candidates = record.list_id_candidates();
        candidates.retain(|it| {
            it.offer.cue != Cue::NameAfterClientWord
                && it.offer.meaning.priority > priority::FOREIGN
        });
        candidates.sort_by_key(|it| it.slot);
        candidates.dedup_by_key(|it| it.slot);
        self.event_count += usize::from(!candidates.is_empty());
        for candidate in candidates {
            let values = &mut self.values[usize::from(candidate.slot.is_trace)];
            if candidate.is_words {
                *values.word_counts.entry(xxh3_64(candidate.id)).or_default() += 1;
            } else if candidate.slot.position.get_height() > Position::Nested.get_height() {
                values.ids.insert(candidate.id.to_vec());
            }
            self.has_standard_trace |= candidate.is_standard && candidate.slot.is_trace;
            let counts = self
                .slots
                .entry(candidate.slot.map_name(|name| name.to_vec()))
                .or_default();
            counts.event_count += 1;
            counts.start_counts[classify_start(record)] += 1;
            counts.error_count += usize::from(record.canonical.level >= Some(Level::Warn));
            if let Cue::Column(_, index) = candidate.offer.cue {
                counts.column_mask |= 1 << index;
            }
            counts.value_hashes.insert(xxh3_64(candidate.id));
            let first_line = if counts.event_count == 1 {
                self.line_count
            } else {
                counts.lines[0]
            };
            counts.lines = [first_line, self.line_count];
        }
    }

    /// Whether most events have the slot, or most requests of the most frequent slot do.
    fn is_usual(&self, slot: &Slot<Vec<u8>>, counts: &SlotCounts) -> bool {
        let most_frequent = self.slots.values().max_by_key(|counts| counts.event_count);
        let request_count = most_frequent.map_or(0, |counts| counts.value_hashes.len());
        // During an outage, each request may log another system's answer.
        let may_be_once_per_request =
            !slot.is_member && 2 * counts.error_count <= counts.event_count;
        let is_frequent = 2 * counts.event_count > self.event_count
            || may_be_once_per_request && 2 * counts.value_hashes.len() > request_count;
        // The only line of a file shows its layout, unless it has a rival.
        let is_only_line = self.line_count == 1 && self.slots.len() == 1;
        is_frequent && counts.event_count >= MIN_USUAL_COUNT
            || is_only_line && slot.position == Position::Prefix
    }

    fn build_profile(&self) -> Profile {
        let usual = Vec::from_iter(
            self.slots
                .iter()
                .filter(|(slot, counts)| self.is_usual(slot, counts)),
        );
        let has_label = |is_trace| {
            usual
                .iter()
                .any(|(slot, _)| slot.is_trace == is_trace && !slot.name.is_empty())
        };
        let judge = |slot: &Slot<Vec<u8>>, counts: &SlotCounts| {
            let is_dense = 2 * counts.event_count > counts.lines[1] - counts.lines[0] + 1;
            // A logger that labels its IDs writes other things in brackets.
            let is_labelled = has_label(true) || !slot.is_trace && has_label(false);
            match slot.position {
                Position::Prefix | Position::AfterName | Position::AfterVerb if is_labelled => {
                    Verdict::Other
                }
                // A UUID there is as often a tenant, a session or a device.
                Position::Prefix if !slot.is_trace => Verdict::Undecided,
                Position::AfterName if !is_dense => Verdict::Undecided,
                Position::AfterVerb if is_dense => Verdict::Undecided,
                Position::AfterVerb => Verdict::Other,
                _ => Verdict::Own,
            }
        };
        let slots = usual.iter().map(|&(slot, counts)| UsualSlot {
            slot: slot.clone(),
            verdict: judge(slot, counts),
            usual_starts: (counts.start_counts)
                .map(|count| count >= MIN_USUAL_COUNT.min(counts.event_count)),
            is_leading: (usual.iter()).all(|(other, other_counts)| {
                other.is_trace != slot.is_trace
                    || 4 * counts.event_count > 3 * other_counts.event_count
            }),
        });
        let id_columns = self
            .slots
            .iter()
            .filter(|(slot, counts)| match slot.position {
                Position::AfterName => {
                    self.is_usual(slot, counts) && judge(slot, counts) == Verdict::Own
                }
                position => position == Position::Column,
            });
        Profile {
            has_message_slot: usual.iter().any(|(slot, _)| slot.position.is_in_message()),
            slots: slots
                .filter(|usual| usual.verdict != Verdict::Other)
                .collect(),
            column_mask: id_columns.fold(0, |mask, (_, counts)| mask | counts.column_mask),
            forms: self.values.each_ref().map(|values| self.find_form(values)),
            has_standard_trace: self.has_standard_trace,
        }
    }

    fn find_form(&self, ValueCounts { ids, word_counts }: &ValueCounts) -> ValueForm {
        let has_digit = |id: &Vec<u8>| id.iter().any(u8::is_ascii_digit) || is_hex_with_dashes(id);
        let mut words = word_counts.iter();
        let placeholder = words
            .find(|&(_, &count)| count >= MIN_PLACEHOLDER_COUNT && 2 * count > self.event_count);
        let max_length = ids.iter().map(Vec::len).max();
        let is_whole = |id: &&Vec<u8>| {
            Some(id.len()) == max_length
                && id
                    .iter()
                    .all(|&byte| byte.is_ascii_hexdigit() || byte == b'-')
        };
        let whole_count = ids.iter().filter(is_whole).count();
        ValueForm {
            hex_length: max_length.filter(|&length| {
                length >= MIN_HEX_ID_BYTES && whole_count >= MIN_USUAL_COUNT.max(ids.len() - 1)
            }),
            common: IdForm::find_common(ids).map(|(form, is_certain)| {
                (
                    form,
                    if is_certain {
                        Verdict::Own
                    } else {
                        Verdict::Undecided
                    },
                )
            }),
            has_digits: ids.len() >= MIN_USUAL_COUNT && ids.iter().all(has_digit),
            placeholder: placeholder.map(|(&hash, _)| hash),
        }
    }
}
