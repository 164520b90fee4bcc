//! Applies the rules of [`crate::tables::conventions`], which depend on more than one field of a record.

use crate::fields::meaning::Meaning;
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::{Candidate, Record};
use crate::tables::conventions::{
    DIGIT_LEVEL_NAME, DIGIT_SCALES, MESSAGE_OBJECT_PREFIX, MISSING_LEVELS, Marker, MissingLevel,
    NUMBER_SCALES, NUMERIC_LEVEL_SERVICE, TEMPLATE_LEVEL_NAME, TEMPLATE_NAME,
};
use crate::tables::ids::NULL_VALUES;
use crate::{Level, Role};

impl Record<'_> {
    /// Call it after the last field of a structured record.
    #[inline]
    pub fn apply_conventions(&mut self) {
        match self.get_field(Role::Level) {
            None => self.find_missing_level(),
            Some(level) if self.is_template_property(level.name) => {
                self.release_role(Role::Level);
                self.canonical.level = (self.find_field(TEMPLATE_LEVEL_NAME.as_bytes()))
                    .map_or(Some(Level::Info), |field| Level::parse(field.value));
            }
            Some(_) => self.apply_numeric_level(),
        }
        if self.canonical.message.is_none() {
            self.add_object_message();
        }
        self.join_date_and_time();
    }

    #[inline(always)]
    pub fn has_marker(&self, marker: &Marker) -> bool {
        match marker {
            Marker::Name(name) => self.find_field(name.as_bytes()).is_some(),
            Marker::Prefix(prefix) => self
                .fields
                .iter()
                .any(|field| field.name.starts_with(prefix.as_bytes())),
            Marker::All(names) => names
                .iter()
                .all(|name| self.find_field(name.as_bytes()).is_some()),
        }
    }

    #[inline]
    fn is_template_property(&self, name: &[u8]) -> bool {
        self.get_field(Role::Message).is_some_and(|message| {
            let mut placeholders = message.value.split(|&byte| byte == b'{').skip(1);
            message.name == TEMPLATE_NAME.as_bytes()
                && self.get_rank(Role::Level) < Rank::new(Origin::Record, priority::CONFIGURED)
                && placeholders
                    .any(|rest| matches!(rest.strip_prefix(name), Some([b'}' | b':', ..])))
        })
    }

    fn find_missing_level(&mut self) {
        let Some((_, rule)) = MISSING_LEVELS
            .iter()
            .find(|(marker, _)| self.has_marker(marker))
        else {
            return;
        };
        let (name, scale) = match *rule {
            MissingLevel::Constant(level) => return self.canonical.level = Some(level),
            MissingLevel::Error(name) => {
                let error = (self.fields.iter())
                    .skip_while(|field| field.role != Role::Message)
                    .find(|field| field.name == name.as_bytes())
                    .map_or(&b""[..], |field| field.value);
                let is_error =
                    error.iter().any(u8::is_ascii_alphabetic) && !NULL_VALUES.contains(error);
                let has_unknown_level = self
                    .passed_over
                    .iter()
                    .any(|field| field.role == Role::Level);
                return self.canonical.level =
                    (is_error && !has_unknown_level).then_some(Level::Error);
            }
            MissingLevel::Field(name) => (name, &[][..]),
            MissingLevel::Number(name, scale) => (name, scale),
        };
        if let Some(field_index) = self
            .fields
            .iter()
            .position(|field| field.name == name.as_bytes())
        {
            self.canonical.level = Level::parse_code(self.fields[field_index].value, scale);
            if !scale.is_empty() {
                self.passed_over.push(Candidate {
                    field_index,
                    role: Role::Level,
                    rank: Rank::NONE,
                });
            }
        }
    }

    /// Applies the rules for a level that is a number.
    #[inline]
    pub fn apply_numeric_level(&mut self) {
        let Some(&field) = self
            .get_field(Role::Level)
            .filter(|field| field.value.first().is_some_and(u8::is_ascii_digit))
        else {
            return;
        };
        if field.value.len() == 1 && field.name == DIGIT_LEVEL_NAME.as_bytes() {
            match DIGIT_SCALES
                .iter()
                .find(|(marker, _)| self.has_marker(marker))
            {
                Some((_, Some(scale))) => {
                    self.canonical.level = Level::parse_code(field.value, scale)
                }
                None if field.value == b"0" => self.canonical.level = Some(Level::Info),
                _ => {}
            }
        }
        if field.value.len() == 2
            && let Some((_, scale)) = NUMBER_SCALES
                .iter()
                .find(|(marker, _)| self.has_marker(marker))
        {
            self.canonical.level = Level::parse_code(field.value, scale);
        }
        let (marker, name) = &NUMERIC_LEVEL_SERVICE;
        if self.canonical.service.is_none()
            && self.has_marker(marker)
            && let Some(field) = self
                .fields
                .iter_mut()
                .find(|field| field.name == name.as_bytes() && field.role == Role::Other)
        {
            field.role = Role::Service;
            self.canonical.service = Some(field.value);
        }
    }

    /// If the message is an object, its values, one per line, are the message.
    fn add_object_message(&mut self) {
        let members = self
            .fields
            .iter()
            .filter(|field| field.name.starts_with(MESSAGE_OBJECT_PREFIX.as_bytes()));
        let values: Vec<&[u8]> = members.map(|field| field.value).collect();
        if !values.is_empty() {
            self.add_fallback_message(self.arena.alloc_slice_copy(&values.join(&b'\n')));
        }
    }

    /// Combines `date=2024-03-05 time=10:00:00` if no single field has the timestamp.
    #[inline]
    pub fn join_date_and_time(&mut self) {
        let find_value = |name: &[u8]| {
            self.fields
                .iter()
                .find(|field| field.name.eq_ignore_ascii_case(name))
                .map(|field| field.value)
        };
        if self.get_rank(Role::Time) < Rank::new(Origin::Record, priority::USUAL)
            && let Some(date) = find_value(b"date")
            && let Some(time) = find_value(b"time")
        {
            let joined = self.arena.alloc_slice_copy(&[date, b" ", time].concat());
            self.add(b"", joined, true, Meaning::new(Role::Time, priority::USUAL));
        }
    }
}
