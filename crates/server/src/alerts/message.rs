//! A rule's state in the form of Alertmanager's API. Labels identify an alert, so all that changes is an annotation.

use super::observation::Group;
use super::state::{AlertState, FiringAlert};
use insitu_client::saved_queries::{AlertRule, COUNT_PARAMETERS, COVERAGE_ALERT_NAME, SavedQuery};
use insitu_model::aggregate::BYTES_MARK;
use insitu_query::Micros;
use insitu_query::pattern::MAX_STEPS;
use insitu_query::syntax::{parse_pattern, quote_value};
use insitu_query::time::format_utc;
use regex::Regex;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::LazyLock;

pub(super) fn build_alerts(
    query: &SavedQuery,
    rule: &AlertRule,
    state: &AlertState,
    base_url: &str,
    expiry: Micros,
) -> Vec<Value> {
    let expiry = format_utc(expiry).to_string();
    let mut alerts = Vec::new();
    for (group, alert) in &state.firing {
        let mut labels = rule.labels.clone();
        labels.insert("alertname".into(), query.name.clone());
        let values = state.group_names.iter().zip(group);
        labels.extend(values.filter_map(|(name, value)| {
            Some((AlertRule::format_label_name(name), value.clone()?))
        }));
        let noun = if query.is_pattern { "traces" } else { "events" };
        let link = build_link(query, &state.group_names, group, alert, base_url);
        let mut annotations = BTreeMap::from([
            (
                "summary".to_owned(),
                format!("{} matching {noun} ({})", alert.count, rule.condition),
            ),
            ("count".to_owned(), alert.count.to_string()),
            (
                "since".to_owned(),
                format_utc(alert.window.since.max(0)).to_string(),
            ),
            ("until".to_owned(), format_utc(alert.link_end).to_string()),
            ("link".to_owned(), link.clone()),
        ]);
        annotations
            .extend((query.description.clone()).map(|text| ("description".to_owned(), text)));
        annotations.extend((state.problem.clone()).map(|text| ("coverage".to_owned(), text)));
        annotations.extend(rule.annotations.clone());
        alerts.push(json!({
            "labels": labels,
            "annotations": annotations,
            "startsAt": format_utc(alert.started).to_string(),
            "endsAt": expiry,
            "generatorURL": link,
        }));
    }
    alerts.extend(state.problem.iter().map(|problem| {
        json!({
            "labels": {"alertname": COVERAGE_ALERT_NAME, "query": query.name},
            "annotations": {"summary": problem},
            // Without it, Alertmanager would take the expiry for the start.
            "startsAt": format_utc(insitu_query::time::get_current_time()).to_string(),
            "endsAt": expiry,
            "generatorURL": format!("{base_url}/?view=fleet"),
        })
    }));
    alerts
}

/// The web UI's page with the matches that `alert` has counted.
fn build_link(
    query: &SavedQuery,
    group_names: &[String],
    group: &Group,
    alert: &FiringAlert,
    base_url: &str,
) -> String {
    let mut link = form_urlencoded::Serializer::new(String::new());
    let values = || group_names.iter().zip(group.iter().map(Option::as_deref));
    for (name, text) in &query.parameters {
        match name.as_str() {
            "query" if !query.is_pattern && !group.is_empty() => {
                let terms = values().map(|(field, value)| format_exact_term(field, value));
                link.append_pair(
                    name,
                    &format!("({text}) {}", Vec::from_iter(terms).join(" ")),
                );
            }
            "query" if query.is_pattern => {
                link.append_pair(name, text);
                let step_count =
                    parse_pattern(text).map_or(MAX_STEPS, |pattern| pattern.steps.len());
                for (field, value) in values() {
                    let test = value.map_or_else(String::new, |value| format!("={}", json!(value)));
                    link.append_pair("group", &format!("{step_count}:{field}{test}"));
                }
            }
            "since" | "until" | "by" | "timeout" | "stall_timeout" => {}
            name if COUNT_PARAMETERS.contains(&name) => drop(link.append_pair(name, text)),
            _ => {}
        }
    }
    link.append_pair("since", &format_utc(alert.window.since.max(0)).to_string());
    link.append_pair("until", &format_utc(alert.link_end).to_string());
    format!("{base_url}/?{}", link.finish())
}

/// The filter for the events of the group `value`, which spells out the bytes that are not UTF-8, and may be cut.
/// `=` would accept any letter case, and any spelling of a number.
fn format_exact_term(field: &str, value: Option<&str>) -> String {
    static HASH: LazyLock<Regex> =
        LazyLock::new(|| Regex::new("…[0-9a-f]{32}$").expect("it is valid"));
    static BYTE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\\(\\x[89a-f][0-9a-f])").expect("it is valid"));
    let Some(value) = value else {
        return format!("{}!~\"\"", quote_value(field));
    };
    let (value, byte) = match value
        .strip_suffix(BYTES_MARK)
        .filter(|it| it.contains("\\x"))
    {
        Some(value) => (value, "(?-u:$1)"),
        None => (value, "(?-u:$1|$0)"),
    };
    let start = HASH.replace(value, "");
    let mut text = String::new();
    for character in BYTE.replace_all(&regex::escape(&start), byte).chars() {
        match character.is_control() {
            true => text += &format!("\\x{{{:x}}}", u32::from(character)),
            false => text.push(character),
        }
    }
    let end = if start == value { "$" } else { "" };
    format!(
        "{}~{}",
        quote_value(field),
        quote_value(&format!("^{text}{end}"))
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_term_of_a_group_has_exactly_its_value() {
        let cut = format!("a.b…{:032x}", 7);
        for (value, expected) in [
            (None, r#""f"!~"""#),
            (Some("1.0"), r#""f"~"^1\\.0$""#),
            (Some(cut.as_str()), r#""f"~"^a\\.b""#),
            (Some("a\n"), r#""f"~"^a\\x{a}$""#),
            (Some(r"\xfc"), r#""f"~"^(?-u:\\xfc|\\\\xfc)$""#),
            (Some(r"\xfc (not UTF-8)"), r#""f"~"^(?-u:\\xfc)$""#),
        ] {
            assert_eq!(format_exact_term("f", value), expected);
            insitu_query::syntax::parse_filter(expected).unwrap();
        }
    }
}
