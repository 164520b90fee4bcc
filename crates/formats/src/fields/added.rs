//! Fields beside those that the parsers find: the groups of a source's `extract`, and aliases.

use crate::fields::meaning::{Meaning, fold_name};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::format::find_canonical_role;
use crate::parse::MAX_COMPARED_FIELDS;
use crate::scan::is_word_byte;
use crate::tables::conventions::{ALIAS_ROWS, AliasRow, NUMERIC_LEVEL_SERVICE};
use crate::{Field, Format, FormatError, LineFormat, Nesting, Role};
use regex::bytes::Regex;

const CONFIGURED_RANK: Rank = Rank::new(Origin::Record, priority::CONFIGURED);

/// What a source's `extract` and `fields` add to its events.
#[derive(Clone, Debug, Default)]
pub struct AddedFields {
    extracts: Vec<Regex>,
    /// Each alias, with the name in the log.
    pub aliases: Vec<(String, String)>,
}

impl AddedFields {
    pub fn new(extracts: &[String]) -> Result<AddedFields, FormatError> {
        let compile = |text: &String| {
            let regex = Regex::new(text).map_err(|error| error.to_string())?;
            match regex.capture_names().flatten().next() {
                Some(_) => Ok(regex),
                None => Err(format!(
                    r"'{text}' has no named group, such as (?<order_id>\d+)"
                )),
            }
        };
        let extracts = extracts.iter().map(compile).collect::<Result<_, _>>();
        Ok(AddedFields {
            extracts: extracts.map_err(|cause| FormatError {
                key: "extract",
                cause,
            })?,
            aliases: Vec::new(),
        })
    }

    pub fn has_extracts(&self) -> bool {
        !self.extracts.is_empty()
    }

    pub fn list_group_names(&self) -> impl Iterator<Item = &str> {
        self.extracts
            .iter()
            .flat_map(Regex::capture_names)
            .flatten()
    }
}

impl<'a> Record<'a> {
    /// Call it after the last field of the event's decoded `text`.
    #[inline]
    pub fn add_further_fields(&mut self, format: &'a Format, text: &'a [u8]) {
        let AddedFields { extracts, aliases } = &format.added_fields;
        if format.has_configured_service && self.canonical.service.is_some()
            || self.may_have_alias_marker()
            || !extracts.is_empty()
            || !aliases.is_empty()
        {
            self.add_extracts_and_aliases(format, text);
        }
    }

    /// The columns of a text line have the usual names already.
    #[inline]
    fn may_have_alias_marker(&self) -> bool {
        self.names.has_alias_marker && self.format != LineFormat::Access
    }

    #[inline(never)]
    fn add_extracts_and_aliases(&mut self, format: &'a Format, text: &'a [u8]) {
        let AddedFields { extracts, aliases } = &format.added_fields;
        let row = (ALIAS_ROWS.iter().filter(|_| self.may_have_alias_marker()))
            .find(|row| self.find_field(row.marker.as_bytes()).is_some());
        if format.has_configured_service {
            self.release_guessed_service(row);
        }
        for regex in extracts {
            // The message is without the escapes and the header of the text.
            let message = self.canonical.message.unwrap_or_default();
            self.add_matches(regex, if regex.is_match(text) { text } else { message });
        }
        for (alias, logged) in aliases {
            self.add_alias(alias, logged);
        }
        for (alias, logged) in row.map_or(&[][..], |row| row.aliases) {
            if self.find_field(alias.as_bytes()).is_none() {
                self.add_alias(alias, logged);
            }
        }
    }

    /// Leaves the service to the source, if its field may as well name a logger or a proxy's backend.
    fn release_guessed_service(&mut self, row: Option<&AliasRow>) {
        let Some(field) = self
            .fields
            .iter_mut()
            .find(|field| field.role == Role::Service)
        else {
            return;
        };
        let is_configured = self.suppliers.ranks[Role::Service as usize] == CONFIGURED_RANK;
        let is_backend = row.is_some() && fold_name(field.name) == b"servicename";
        if !is_configured && (is_backend || field.name == NUMERIC_LEVEL_SERVICE.1.as_bytes()) {
            (field.role, self.canonical.service) = (Role::Other, None);
            self.suppliers.ranks[Role::Service as usize] = Rank::NONE;
        }
    }

    fn add_matches(&mut self, regex: &'a Regex, text: &'a [u8]) {
        let logged_count = self.fields.len();
        for captures in regex.captures_iter(text) {
            for (name, group) in regex.capture_names().zip(captures.iter()) {
                let (Some(name), Some(group)) = (name, group.filter(|it| !it.is_empty())) else {
                    continue;
                };
                let value = group.as_bytes();
                let is_derived = is_cut_between_words(&self.fields[..logged_count], value);
                let meaning = self.names.look_up(name.as_bytes()).meaning;
                let meaning = find_canonical_role(name).map_or(meaning, |role| {
                    Meaning::new(role, priority::CONFIGURED).with_name_id(meaning.name_id)
                });
                self.add(name.as_bytes(), value, is_derived, meaning);
            }
            if self.is_full() {
                break;
            }
        }
        for name in regex.capture_names().flatten() {
            self.remove_outranked_name(name, logged_count);
        }
    }

    pub fn add_alias(&mut self, alias: &'a str, logged: &str) {
        let logged_count = self.fields.len();
        let name_id = self.names.look_up(alias.as_bytes()).meaning.name_id;
        for index in 0..logged_count {
            let field = self.fields[index];
            if field.name == logged.as_bytes() && !self.is_full() {
                self.fields.push(Field {
                    name: alias.as_bytes(),
                    name_id,
                    role: Role::Other,
                    is_derived: true,
                    nesting: Nesting::default(),
                    ..field
                });
            }
        }
        self.remove_outranked_name(alias, logged_count);
    }

    /// If a field from `logged_count` on has `name`, makes the earlier ones of that name unnamed. They would count in its
    /// place in an aggregate, or twice.
    fn remove_outranked_name(&mut self, name: &str, logged_count: usize) {
        let (logged, added) = self.fields.split_at_mut(logged_count);
        let has_name = |field: &Field<'_>| field.name == name.as_bytes();
        if added.iter().any(has_name) {
            for field in logged
                .iter_mut()
                .filter(|field| has_name(field) && field.role == Role::Other)
            {
                (field.name, field.name_id) = (b"", 0);
            }
        }
    }
}

/// Whether `part` consists of whole words of one of `fields`, so that it adds no word to the event.
fn is_cut_between_words(fields: &[Field<'_>], part: &[u8]) -> bool {
    fields.iter().take(MAX_COMPARED_FIELDS).any(|field| {
        let start = (part.as_ptr().addr()).wrapping_sub(field.value.as_ptr().addr());
        let is_boundary = |byte: Option<&u8>| byte.is_none_or(|&byte| !is_word_byte(byte));
        start < field.value.len()
            && start + part.len() <= field.value.len()
            && is_boundary(field.value[..start].last())
            && is_boundary(field.value.get(start + part.len()))
    })
}
