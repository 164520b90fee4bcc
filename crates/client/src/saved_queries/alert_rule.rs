//! The `alert` table of a saved query.

use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE, SECOND, parse_duration};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AlertRule {
    pub condition: Condition,
    /// The time between evaluations.
    #[serde(default = "get_default_interval", deserialize_with = "read_duration")]
    pub every: Micros,
    /// How long an alert keeps firing while its condition cannot be decided.
    #[serde(default = "get_default_hold", deserialize_with = "read_duration")]
    pub hold: Micros,
    /// The fraction of the searched nodes that must be complete.
    #[serde(default = "get_default_coverage", deserialize_with = "read_percentage")]
    pub min_coverage: f64,
    #[serde(default, deserialize_with = "read_labels")]
    pub labels: BTreeMap<String, String>,
    #[serde(default, deserialize_with = "read_labels")]
    pub annotations: BTreeMap<String, String>,
}

/// A test of a count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Condition {
    Above(u64),
    Below(u64),
}

impl Condition {
    pub fn is_met(self, count: u64) -> bool {
        match self {
            Condition::Above(bound) => count > bound,
            Condition::Below(bound) => count < bound,
        }
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Condition::Above(bound) => write!(formatter, "count > {bound}"),
            Condition::Below(bound) => write!(formatter, "count < {bound}"),
        }
    }
}

impl TryFrom<String> for Condition {
    type Error = String;

    fn try_from(text: String) -> Result<Condition, String> {
        let parse_condition = || {
            let compact = text.to_ascii_lowercase().replace([' ', '\t'], "");
            let test = compact.strip_prefix("count")?;
            let (operator, number) = test.split_at(test.find(|next: char| next.is_ascii_digit())?);
            match (operator, number.replace('_', "").parse::<u64>().ok()?) {
                (">", bound) | ("!=", bound @ 0) => Some(Condition::Above(bound)),
                (">=", bound) => bound.checked_sub(1).map(Condition::Above),
                ("<", bound @ 1..) => Some(Condition::Below(bound)),
                ("<=", bound) | ("==" | "=", bound @ 0) => {
                    bound.checked_add(1).map(Condition::Below)
                }
                _ => None,
            }
        };
        parse_condition().ok_or_else(|| {
            format!("invalid condition {text:?}: expected `count`, one of >, >=, < and <=, and a whole number that some counts pass and others fail")
        })
    }
}

impl AlertRule {
    /// `field` as the name of a label, in which Alertmanager allows only ASCII letters, digits and `_`.
    pub fn format_label_name(field: &str) -> String {
        let name = field
            .trim_start_matches('.')
            .replace(|next: char| !next.is_ascii_alphanumeric(), "_");
        match name.starts_with(|first: char| !first.is_ascii_digit()) {
            true => name,
            false => format!("_{name}"),
        }
    }
}

fn get_default_interval() -> Micros {
    MINUTE
}

fn get_default_hold() -> Micros {
    HOUR
}

fn get_default_coverage() -> f64 {
    0.99
}

fn read_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Micros, D::Error> {
    let duration = parse_duration(&String::deserialize(deserializer)?).map_err(Error::custom)?;
    match duration < SECOND {
        true => Err(Error::custom("expected a duration of at least 1s")),
        false => Ok(duration),
    }
}

/// Takes `"99%"`, or a fraction such as `0.99`.
fn read_percentage<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    let fraction = match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => (text.strip_suffix('%'))
            .and_then(|number| Some(number.trim().parse::<f64>().ok()? / 100.0)),
        toml::Value::Float(fraction) => Some(fraction),
        toml::Value::Integer(0) => Some(0.0),
        _ => None,
    };
    (fraction.filter(|fraction| (0.0..=1.0).contains(fraction)))
        .ok_or(Error::custom("expected a percentage such as \"99%\""))
}

fn read_labels<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, String>, D::Error> {
    let labels = BTreeMap::<String, String>::deserialize(deserializer)?;
    let is_invalid =
        |name: &&String| **name != AlertRule::format_label_name(name) || *name == "alertname";
    match labels.keys().find(is_invalid) {
        Some(name) => Err(Error::custom(format!(
            "invalid name {name:?}: expected ASCII letters, digits and `_`, with no leading digit, and not `alertname`"
        ))),
        None => Ok(labels),
    }
}
