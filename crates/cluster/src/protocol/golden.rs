//! Compares the tags of all messages with `tests/golden/schema.txt`.
//!
//! `INSITU_GOLDEN=add cargo test -p insitu-cluster golden` adds new tags to the file. `INSITU_GOLDEN=replace` also
//! removes lines, which is safe only for a renamed field or for one that no release has sent.

use super::codec::Value;
use super::{FromClient, Hello, Ping, Pong, Query, ToCallee, ToCaller, ToClient};
use crate::operators::{Operator, describe_operators};
use std::collections::BTreeSet;

const SCHEMA_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/schema.txt");

/// One line per tag.
#[derive(Default)]
pub(crate) struct Schema(BTreeSet<String>);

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

    pub fn add_operator<O: Operator>(&mut self) {
        let [request, argument, output] = [O::describe, O::Argument::describe, O::Output::describe]
            .map(|describe| describe(self));
        self.0.insert(format!(
            "Operator.{:02} {request}({argument}) -> {output}",
            O::TAG
        ));
    }

    /// Returns the path of the variant's fields.
    pub fn add_variant(&mut self, path: &str, tag: u32, name: &str) -> String {
        self.0.insert(format!("{path}.{tag:02} {name}"));
        format!("{path}.{tag:02}")
    }
}

/// The name of `T` without module paths.
pub(crate) fn get_type_name<T>() -> String {
    let segments = std::any::type_name::<T>().split_inclusive([':', '<', ',', ' ']);
    segments.filter(|segment| !segment.ends_with(':')).collect()
}

#[test]
fn tags_match_the_golden_schema() {
    let mut schema = Schema::default();
    let roots = [
        Hello::describe,
        Query::describe,
        ToClient::describe,
        FromClient::describe,
        ToCallee::describe,
        ToCaller::describe,
        Ping::describe,
        Pong::describe,
    ];
    roots.iter().for_each(|describe| _ = describe(&mut schema));
    describe_operators(&mut schema);
    let text = std::fs::read_to_string(SCHEMA_PATH).unwrap();
    let golden = BTreeSet::from_iter(text.lines().map(String::from));
    let mode = std::env::var("INSITU_GOLDEN").unwrap_or_default();
    let removed = Vec::from_iter(golden.difference(&schema.0));
    assert!(
        removed.is_empty() || mode == "replace",
        "these tags have changed, and other releases may rely on them; if none does, set INSITU_GOLDEN=replace: {removed:#?}"
    );
    let added = Vec::from_iter(schema.0.difference(&golden));
    if mode.is_empty() {
        assert!(
            added.is_empty(),
            "record these new tags with INSITU_GOLDEN=add: {added:#?}"
        );
    } else {
        let lines = schema.0.iter().flat_map(|line| [line, "\n"]);
        std::fs::write(SCHEMA_PATH, String::from_iter(lines)).unwrap();
    }
}
