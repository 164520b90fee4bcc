//! Lists the tags and types of messages, for the test that compares them with those of earlier releases.

use crate::Value;
use std::collections::BTreeSet;

/// One line per tag.
#[derive(Default)]
pub struct Schema(pub BTreeSet<String>);

impl Schema {
    /// `_get_field` only names the field's type.
    pub fn add_field<Owner, Field: Value>(
        &mut self,
        path: &str,
        tag: u32,
        name: &str,
        _get_field: impl Fn(&Owner) -> Option<&Field>,
    ) {
        let field_type = Field::describe(self);
        self.0
            .insert(format!("{path}.{tag:02} {name}: {field_type}"));
    }

    /// Returns the path of the variant's fields.
    pub fn add_variant(&mut self, path: &str, tag: u32, name: &str) -> String {
        self.0.insert(format!("{path}.{tag:02} {name}"));
        format!("{path}.{tag:02}")
    }
}

/// The name of `T` without module paths.
pub fn get_type_name<T>() -> String {
    let segments = std::any::type_name::<T>().split_inclusive([':', '<', ',', ' ']);
    segments.filter(|segment| !segment.ends_with(':')).collect()
}
