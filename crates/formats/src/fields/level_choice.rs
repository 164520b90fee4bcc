//! Marks a record whose level is a number in one field and another level's name in a second.

use crate::fields::meaning::{Encoding, fold_name};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::tables::conventions::USUAL_SCALE_MARKER;
use crate::tables::levels::{TENS_SCALE, USUAL_SCALE};
use crate::{Level, Reading, Role};

impl Record<'_> {
    /// The number is the logger's if the name is a payload's `severity`, and a payload's if the name is the logger's.
    /// Call it if the file's first records have not preferred the number.
    #[cold]
    pub(super) fn compare_level_number(&mut self) {
        let usual_ranks = Rank::new(Origin::Record, priority::ALTERNATIVE)
            ..Rank::new(Origin::Record, priority::HEADER);
        let (Some(&name), Some(level)) = (self.get_field(Role::Level), self.canonical.level) else {
            return;
        };
        // `levelname` and the like spell the number.
        if !usual_ranks.contains(&self.get_rank(Role::Level))
            || fold_name(name.name).windows(5).any(|part| part == b"level")
        {
            return;
        }
        let number_rank = Rank::new(Origin::Record, priority::NESTED);
        let mut candidates = self
            .passed_over
            .iter()
            .filter(|it| it.role == Role::Level && it.rank == number_rank);
        let Some(&number) = candidates.find_map(|candidate| {
            (self.fields.get(candidate.field_index)).filter(|field| field.value.len() >= 2)
        }) else {
            return;
        };
        if self.names.look_up(number.name).meaning.encoding != Encoding::Plain {
            return;
        }
        // Many vocabularies have no name for `trace`.
        let agrees = |other: Level| other.max(Level::Debug) == level.max(Level::Debug);
        let may_be_tens = !self.has_marker(&USUAL_SCALE_MARKER)
            && Level::parse_code(number.value, TENS_SCALE).is_some_and(agrees);
        if let Some(other) = Level::parse_code(number.value, USUAL_SCALE)
            .filter(|&other| !agrees(other) && !may_be_tens)
        {
            self.mark_undecided(Reading::Level(Some(other)), Some("fields.level"));
        }
    }
}
