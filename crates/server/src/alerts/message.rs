//! A rule's state in the form of Alertmanager's API. Labels identify an alert, so all that changes is an annotation.

use super::observation::Group;
use super::state::{AlertState, FiringAlert};
use insitu_client::saved_queries::{AlertRule, COVERAGE_ALERT_NAME, SavedQuery};
use insitu_query::Micros;
use insitu_query::syntax::quote_value;
use insitu_query::time::format_utc;
use serde_json::{Value, json};
use std::collections::BTreeMap;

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
            (
                "until".to_owned(),
                format_utc(alert.window.until).to_string(),
            ),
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

/// The web UI's page with the matches that `alert` has counted. That of a pattern has all groups.
fn build_link(
    query: &SavedQuery,
    group_names: &[String],
    group: &Group,
    alert: &FiringAlert,
    base_url: &str,
) -> String {
    let mut link = form_urlencoded::Serializer::new(String::new());
    for (name, value) in &query.parameters {
        match name.as_str() {
            "query" if !query.is_pattern && !group.is_empty() => {
                let tests = group_names
                    .iter()
                    .zip(group)
                    .map(|(field, value)| match value {
                        Some(value) => format!(" {}={}", quote_value(field), quote_value(value)),
                        None => format!(" not {}:*", quote_value(field)),
                    });
                link.append_pair(name, &format!("({value}){}", String::from_iter(tests)))
            }
            "query" | "key" | "link" | "no_link" | "extract" | "nodes" => {
                link.append_pair(name, value)
            }
            _ => continue,
        };
    }
    link.append_pair("since", &format_utc(alert.window.since.max(0)).to_string());
    link.append_pair("until", &format_utc(alert.window.until).to_string());
    format!("{base_url}/?{}", link.finish())
}
