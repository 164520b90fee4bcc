//! Parses a rules file, and checks each query as its command would.

use super::{AlertRule, Parameter, SavedQuery};
use jiff::ZonedDateTime;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use toml::{Spanned, Value};

/// The alert that says that a rule cannot be evaluated on enough nodes.
pub const COVERAGE_ALERT_NAME: &str = "InsituCoverage";

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("line {line_number}: {message}")]
pub struct RulesError {
    pub line_number: usize,
    pub message: String,
}

/// The offset in the file of a fault, and its description.
type Fault = (usize, String);
type QueryTable = BTreeMap<Spanned<String>, Value>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RulesFile<T> {
    #[serde(default = "Vec::new")]
    query: Vec<Spanned<T>>,
}

/// The keys of a query that are no flags.
#[derive(Deserialize)]
struct OwnKeys {
    name: Spanned<String>,
    description: Option<String>,
    alert: Option<AlertRule>,
}

pub fn parse_rules(text: &str) -> Result<Vec<SavedQuery>, RulesError> {
    parse_queries(text).map_err(|(offset, message)| RulesError {
        line_number: text
            .bytes()
            .take(offset)
            .filter(|byte| *byte == b'\n')
            .count()
            + 1,
        message,
    })
}

fn parse_queries(text: &str) -> Result<Vec<SavedQuery>, Fault> {
    let describe_error = |error: toml::de::Error| {
        (
            error.span().map_or(0, |span| span.start),
            error.message().to_owned(),
        )
    };
    let tables: RulesFile<QueryTable> = toml::from_str(text).map_err(describe_error)?;
    let own_keys: RulesFile<OwnKeys> = toml::from_str(text).map_err(describe_error)?;
    let mut names = BTreeSet::from([COVERAGE_ALERT_NAME.to_owned()]);
    let parse_entry = |(table, keys): (Spanned<QueryTable>, Spanned<OwnKeys>)| {
        let keys = keys.into_inner();
        let (name, name_offset) = (keys.name.get_ref().clone(), keys.name.span().start);
        if name.trim().is_empty() || !names.insert(name.clone()) {
            return Err((
                name_offset,
                format!("the name {name:?} is empty or already in use"),
            ));
        }
        parse_query(table.into_inner(), keys)
            .map_err(|(offset, message)| (offset, format!("query {name:?}: {message}")))
    };
    (tables.query.into_iter().zip(own_keys.query))
        .map(parse_entry)
        .collect()
}

fn parse_query(table: QueryTable, keys: OwnKeys) -> Result<SavedQuery, Fault> {
    let name_offset = keys.name.span().start;
    let is_text = |key: &str| matches!(key, "search" | "traces");
    if table.keys().filter(|key| is_text(key.get_ref())).count() != 1 {
        return Err((name_offset, "expected either `search` or `traces`".into()));
    }
    let is_pattern = table.keys().any(|key| key.get_ref() == "traces");
    let mut entries = Vec::from_iter(table);
    entries.sort_by_key(|(key, _)| (!is_text(key.get_ref()), key.span().start));
    let (mut offsets, mut parameters) = (Vec::new(), Vec::new());
    for (key, value) in entries {
        let offset = key.span().start;
        let name = match key.get_ref().as_str() {
            "name" | "description" | "alert" => continue,
            "search" | "traces" => "query".to_owned(),
            name @ ("query" | "follow") => return Err((offset, format!("unknown key {name:?}"))),
            name => name.replace('-', "_"),
        };
        for value in list_values(value).ok_or((
            offset,
            format!("{name} takes a string, a number, a boolean or a list of strings"),
        ))? {
            offsets.push(offset);
            parameters.push((name.clone(), value));
        }
    }
    let query = SavedQuery {
        name: keys.name.into_inner(),
        description: keys.description,
        is_pattern,
        parameters,
        alert: keys.alert,
    };
    let now = ZonedDateTime::now();
    let find_error = |parameters: &[Parameter]| {
        let parameters = parameters.to_vec();
        check_query(
            &SavedQuery {
                parameters,
                ..query.clone()
            },
            &now,
        )
        .err()
    };
    let Some(message) = find_error(&query.parameters) else {
        return Ok(query);
    };
    // The fault lies in the first parameter that causes the same error.
    let index = (0..offsets.len())
        .find(|index| find_error(&query.parameters[..=*index]).as_ref() == Some(&message));
    Err((index.map_or(name_offset, |index| offsets[index]), message))
}

fn list_values(value: Value) -> Option<Vec<String>> {
    let format_scalar = |value| match value {
        Value::String(text) => Some(text),
        Value::Array(_) | Value::Table(_) => None,
        scalar => Some(scalar.to_string()),
    };
    match value {
        Value::Array(values) => values.into_iter().map(format_scalar).collect(),
        value => format_scalar(value).map(|text| vec![text]),
    }
}

fn check_query(query: &SavedQuery, now: &ZonedDateTime) -> Result<(), String> {
    let request = (query.build_query(now).map_err(|error| error.to_string())?).request;
    let Some(alert) = &query.alert else {
        return Ok(());
    };
    let mut labels =
        BTreeSet::from_iter(alert.labels.keys().cloned().chain(["alertname".to_owned()]));
    for field in request.operation.get_group_names() {
        let label = AlertRule::format_label_name(&field);
        if !labels.insert(label.clone()) {
            return Err(format!(
                "the field {field:?} of `by` gives the label {label:?}, which the alert already has"
            ));
        }
    }
    Ok(())
}
