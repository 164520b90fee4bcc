//! Tracks the arrays around the fields that a parser adds.

use crate::{Field, Nesting};

/// A parser keeps the [`Nesting`] of its next field.
impl Nesting {
    /// Starts an element of an array that lies at `outer_depth`. A scalar element has no members to pair.
    pub(super) fn start_element(&mut self, outer_depth: u8, is_container: bool) {
        self.depth = outer_depth + 2 * u8::from(is_container);
        self.shared_depth = self.shared_depth.min(outer_depth + 1);
    }

    pub(super) fn end_array(&mut self, outer_depth: u8) {
        self.depth = outer_depth;
        self.shared_depth = self.shared_depth.min(outer_depth);
    }

    /// `field` is `None` if the record had no room for it.
    #[inline(always)]
    pub(super) fn mark_field(&mut self, field: Option<&mut Field<'_>>) {
        if self.depth > 0
            && let Some(field) = field
        {
            field.nesting = *self;
            self.shared_depth = self.depth;
        }
    }
}
