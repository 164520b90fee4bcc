//! Derives the profile for a stream's later builds from a finished one.

use super::collect::{Collector, Field};
use super::generalize::{Detail, FieldPlan};
use super::profile::{FieldProfile, MAX_CONSTANT_COUNT, Profile, Vocabulary};

/// A profile only loses detail from build to build, so it is learned anew after this much log.
const MAX_AGE_BYTES: u64 = 4 << 30;
/// A smaller build changes no profile, unless it has filled its memory.
const MIN_SAMPLE_BYTES: u64 = 8 << 20;
/// The size of the builds that a profile's word counts are meant for.
const USUAL_BUILD_BYTES: u64 = 32 << 20;
/// A field with fewer distinct values in a build costs too little to give up detail.
const MIN_VARIED_VALUE_COUNT: usize = 1500;
/// Nor does one with more rows per value than this, or a message with more than the second number.
const MAX_VARIED_REPEATS: [usize; 2] = [48, 6];
/// A constant word stays one while it has this share of the rows that make a word constant.
const RETENTION_DIVISOR: u32 = 4;

impl FieldProfile {
    /// The profile for later builds. They have `growth` times as many rows as the build of `plan`.
    fn learn(collector: &Collector, field: &Field, plan: &FieldPlan, growth: u32) -> FieldProfile {
        let value_count = plan.value_ids.len();
        let max_repeats = MAX_VARIED_REPEATS[usize::from(plan.is_message)];
        let is_varied = value_count >= MIN_VARIED_VALUE_COUNT
            && value_count * max_repeats > plan.row_count as usize;
        let known_count = field.vocabulary.as_ref().map(|known| known.min_count);
        let growth = if plan.is_message { 1 } else { growth };
        let (min_count, kept_count) = match (plan.detail.get_min_word_count(), known_count) {
            (1, _) => (None, 0),
            _ if !is_varied => (None, 0),
            (u32::MAX, _) => {
                let count = plan.row_count / 16;
                (Some(count * growth), count)
            }
            (count, _) => (Some(count * growth), count),
        };
        let (min_count, kept_count) = match known_count {
            Some(count) if Some(count) > min_count => (Some(count), count / RETENTION_DIVISOR),
            _ => (min_count, kept_count),
        };
        let vocabulary = min_count.map(|min_count| {
            let keys = plan.list_frequent_words(collector, kept_count);
            Vocabulary {
                constants: keys.into_iter().take(MAX_CONSTANT_COUNT).collect(),
                min_count,
                candidates: Vec::new(),
            }
        });
        let has_only_words = field.has_only_words
            || is_varied && plan.detail >= Detail::Words && known_count.is_some();
        FieldProfile {
            has_overflowed: field.has_overflowed || vocabulary.is_some(),
            has_short_templates: field.has_short_templates && known_count.is_some(),
            has_only_words,
            vocabulary: vocabulary.filter(|_| !has_only_words),
        }
    }
}

impl Profile {
    /// What follows from this profile and a build of `log_bytes` that used it, or `None` if the build is too small.
    pub fn learn(
        &self,
        collector: &Collector,
        plans: &[FieldPlan],
        log_bytes: u64,
        is_full: bool,
    ) -> Option<Profile> {
        (is_full || log_bytes >= MIN_SAMPLE_BYTES).then_some(())?;
        if self.log_bytes >= MAX_AGE_BYTES {
            return Some(Profile::default());
        }
        let growth = (USUAL_BUILD_BYTES / log_bytes.max(1)).clamp(1, 4) as u32;
        let learn_field = |plan: &FieldPlan| {
            let field = &collector.fields[plan.index];
            let profile = FieldProfile::learn(collector, field, plan, growth);
            profile.has_overflowed.then(|| (field.key.clone(), profile))
        };
        Some(Profile {
            fields: plans.iter().filter_map(learn_field).collect(),
            log_bytes: self.log_bytes + log_bytes,
        })
    }
}
