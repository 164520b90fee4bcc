//! The questions that are asked of realistic logs.

use super::filters::{
    Filter, match_above, match_all, match_phrase, match_service, match_substring, match_value,
};
use super::keys::{find_access_client, find_failed_checkout};
use crate::model::Model;
use anyhow::Result;
use insitu_generator::FLAGSHIP_PATTERN;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::request::Operation;
use insitu_query::time::MINUTE;

const TOP_COUNT: u32 = 10;
const CONTEXT_LINE_COUNT: u32 = 5;
const LOGSQL_MATCH_TIME: &str = "stats by (trace_id) max(_time) match_time";

/// One question, in each tool's terms.
pub struct Case {
    pub name: &'static str,
    /// Tells the peers' worker how to run the query: `search`, `export`, `context`, `trace`, `traces` or `rows`.
    pub kind: &'static str,
    pub operation: Operation,
    pub logsql: String,
    /// `None` if ClickHouse does not run it.
    pub sql: Option<String>,
    /// Empty if ripgrep does not run it.
    pub ripgrep_arguments: Vec<String>,
}

impl Case {
    fn new(
        name: &'static str,
        kind: &'static str,
        operation: Operation,
        logsql: String,
        sql: String,
    ) -> Case {
        Case {
            name,
            kind,
            operation,
            logsql,
            sql: Some(sql),
            ripgrep_arguments: Vec::new(),
        }
    }

    fn search(name: &'static str, filter: Filter) -> Case {
        let operation = Operation::Search {
            filter: filter.insitu,
            context: 0,
        };
        Case::new(name, "search", operation, filter.logsql, filter.sql)
    }

    fn trace(name: &'static str, trace_id: &str) -> Case {
        let operation = Operation::Trace {
            trace_id: trace_id.to_owned(),
        };
        Case::new(
            name,
            "trace",
            operation,
            trace_id.to_owned(),
            trace_id.to_owned(),
        )
    }

    /// `{last} and {other}`, or `{last} and not {other}`. No event of `other` in a match follows those of `last`.
    fn join(name: &'static str, last: &Filter, is_negated: bool, other: &Filter) -> Case {
        let negation = if is_negated { "not " } else { "" };
        let operation = Operation::Traces {
            pattern: format!("{{{}}} and {negation}{{{}}}", last.insitu, other.insitu),
            aggregate: None,
        };
        let logsql = format!(
            "{} {negation}trace_id:in({} | fields trace_id) | {LOGSQL_MATCH_TIME}",
            last.logsql, other.logsql
        );
        let sql = format!(
            "SELECT trace_id, max(time) match_time FROM logs WHERE {} AND trace_id {negation}IN (SELECT trace_id FROM logs WHERE {}) GROUP BY 1",
            last.sql, other.sql
        );
        Case::new(name, "traces", operation, logsql, sql)
    }

    fn stats(name: &'static str, filter: &Filter, aggregate: AggregateSpec) -> Case {
        let (logsql_groups, sql_groups) = match &aggregate.by {
            GroupBy::Fields(fields) => (fields.join(", "), fields.join(", ")),
            _ => {
                let step = aggregate.step.expect("a query without fields has a step");
                (
                    format!("_time:{}ms", step / 1_000),
                    format!("intDiv(time, {step}) * {step}"),
                )
            }
        };
        let (logsql_values, sql_values) =
            aggregate
                .value
                .as_ref()
                .map_or_else(Default::default, |field| {
                    (
                        format!(", sum({field}) value_sum, quantile(0.99, {field}) value_p99"),
                        format!(", (sum({field}), quantile(0.99)({field}))"),
                    )
                });
        let (logsql_pipe, sql_order) = match aggregate.top {
            Some(count) => (
                format!("top {count} by ({logsql_groups})"),
                format!(" ORDER BY total DESC LIMIT {count}"),
            ),
            None => (
                format!("stats by ({logsql_groups}) count() total{logsql_values}"),
                String::new(),
            ),
        };
        let logsql = format!("{} | {logsql_pipe}", filter.logsql);
        let sql = format!(
            "SELECT {sql_groups}, count() total{sql_values} FROM logs WHERE {} GROUP BY {sql_groups}{sql_order}",
            filter.sql
        );
        let operation = Operation::Stats {
            filter: filter.insitu.clone(),
            aggregate,
        };
        Case::new(name, "rows", operation, logsql, sql)
    }

    fn top(name: &'static str, filter: &Filter, field: &str) -> Case {
        let aggregate = AggregateSpec {
            top: Some(TOP_COUNT),
            ..group_by(&[field])
        };
        Case::stats(name, filter, aggregate)
    }

    fn with_ripgrep(self, arguments: &[&str]) -> Case {
        Case {
            ripgrep_arguments: arguments.iter().map(ToString::to_string).collect(),
            ..self
        }
    }
}

fn group_by(fields: &[&str]) -> AggregateSpec {
    AggregateSpec {
        by: GroupBy::Fields(fields.iter().map(ToString::to_string).collect()),
        ..AggregateSpec::default()
    }
}

fn match_errors() -> Filter {
    match_value("level", "error")
}

pub fn list_cases(model: &Model) -> Result<Vec<Case>> {
    let cases = [
        list_trace_cases(model)?,
        list_lookup_cases(model)?,
        list_search_cases(),
        list_aggregate_cases(),
    ];
    Ok(cases.into_iter().flatten().collect())
}

fn create_flagship_case() -> Case {
    let retry = match_service("payment")
        .and(&match_value("level", "warn"))
        .and(&match_phrase("retrying"));
    let failure = match_service("checkout").and(&match_errors());
    // A request's retries are evenly spaced, so LogsQL needs only their mean distance.
    let logsql = format!(
        "{} | stats by (trace_id) count() total, min(_time) first, max(_time) last | filter total:>=2 \
         | math (last - first) / (total - 1) as distance | filter distance:<=2s \
         | join by (trace_id) ({} | {LOGSQL_MATCH_TIME}) inner | math match_time - last as delay | filter delay:>=0",
        retry.logsql, failure.logsql
    );
    let sql = format!(
        "WITH arraySort(groupArrayIf(time, is_retry)) AS retries, maxIf(time, NOT is_retry) AS failure \
         SELECT trace_id, max(time) match_time FROM (SELECT trace_id, time, true is_retry FROM logs WHERE {} \
         UNION ALL SELECT trace_id, time, false FROM logs WHERE {}) GROUP BY 1 \
         HAVING arrayExists((retry, distance, index) -> index > 1 AND distance <= 2000000 AND retry <= failure, \
         retries, arrayDifference(retries), arrayEnumerate(retries))",
        retry.sql, failure.sql
    );
    let operation = Operation::Traces {
        pattern: FLAGSHIP_PATTERN.to_owned(),
        aggregate: None,
    };
    Case::new("flagship", "traces", operation, logsql, sql)
}

fn list_trace_cases(model: &Model) -> Result<Vec<Case>> {
    let checkout = find_failed_checkout(model, model.history.start.midpoint(model.history.end))?;
    let recent_checkout = find_failed_checkout(model, model.history.end - MINUTE / 2)?;
    // The last line of a failed request.
    let failure = match_service("gateway").and(&match_errors());
    let completion = match_service("checkout").and(&match_phrase("checkout completed"));
    let charge = match_service("payment").and(&match_phrase("charging card"));
    let slow_charge = match_service("payment").and(&match_above("duration_ms", 300));
    let locking_statement =
        match_substring("db_statement", "FOR UPDATE").with_bare_phrase("FOR UPDATE");
    Ok(vec![
        create_flagship_case(),
        Case::join(
            "step: phrase",
            &failure,
            false,
            &match_phrase("connection reset by peer"),
        ),
        Case::join("step: common phrase", &failure, false, &locking_statement),
        Case::join(
            "step: user",
            &failure,
            false,
            &match_value("user_id", &checkout.user_id.to_string()),
        ),
        Case::join("step: range", &completion, false, &slow_charge),
        Case::join(
            "step: and not",
            &charge,
            true,
            &match_phrase("charge authorized"),
        ),
        Case::trace("trace by ID", &checkout.trace_id).with_ripgrep(&["-F", &checkout.trace_id]),
        Case::trace("recent trace by ID", &recent_checkout.trace_id)
            .with_ripgrep(&["-F", &recent_checkout.trace_id]),
    ])
}

fn list_lookup_cases(model: &Model) -> Result<Vec<Case>> {
    let middle = model.history.start.midpoint(model.history.end);
    let checkout = find_failed_checkout(model, middle)?;
    let client = find_access_client(model, middle)?;
    let address = &checkout.client_ip;
    let any_address = Filter::new(
        address,
        format!("(client_ip:=\"{address}\" or client:=\"{address}\")"),
        format!("(client_ip = '{address}' OR client = '{address}')"),
    );
    let uuid = &checkout.idempotency_key;
    Ok(vec![
        Case::search("ID in a message", match_phrase(&checkout.order))
            .with_ripgrep(&["-F", &checkout.order]),
        Case::search(
            "ID in a field",
            match_value("shipment_id", &checkout.shipment_id),
        ),
        Case::search(
            "UUID, bare",
            match_value("idempotency_key", uuid).with_bare_phrase(uuid),
        )
        .with_ripgrep(&["-F", uuid]),
        Case::search(
            "user ID",
            match_value("user_id", &checkout.user_id.to_string()),
        ),
        Case::search("IP address in a field", match_value("client_ip", address)),
        Case::search("IP address, bare", any_address).with_ripgrep(&["-wF", address]),
        Case::search(
            "IP address in the access log",
            match_service("access").and(&match_value("client", &client)),
        ),
        Case::search("span ID", match_value("span_id", &checkout.span_id)),
    ])
}

fn list_search_cases() -> Vec<Case> {
    let regex = "timed out after [0-9]{5}ms";
    let timeout = Filter::new(
        format!("message~\"{regex}\""),
        format!("~\"{regex}\""),
        format!("hasToken(message, 'out') AND match(message, '{regex}')"),
    );
    let exception = Filter {
        insitu: "*NullPointer*".to_owned(),
        ..match_substring("message", "NullPointer")
    };
    let failed_visit =
        match_above("status", 499).and(&match_substring("url", "utm_source=newsletter"));
    let failure = match_service("checkout").and(&match_errors());
    vec![
        Case::search("absent word", match_phrase("zeppelin")).with_ripgrep(&["-iF", "zeppelin"]),
        Case::search("level", match_errors()),
        Case::search("word", match_phrase("deadlock")).with_ripgrep(&["-iF", "deadlock"]),
        Case::search("phrase", match_phrase("connection reset by peer"))
            .with_ripgrep(&["-iF", "connection reset by peer"]),
        Case::search("substring", exception).with_ripgrep(&["-iF", "NullPointer"]),
        Case::search("regex", timeout).with_ripgrep(&[regex]),
        Case::search("URL substring", failed_visit),
        Case::search("range of durations", match_above("duration_ms", 2_000)),
        Case::search("range of sizes", match_above("bytes_out", 595_000)),
        Case {
            kind: "export",
            ..Case::search("export", match_errors())
        },
        Case {
            kind: "context",
            operation: Operation::Search {
                filter: failure.insitu.clone(),
                context: CONTEXT_LINE_COUNT,
            },
            sql: None,
            ..Case::search("context", failure)
        },
    ]
}

fn list_aggregate_cases() -> Vec<Case> {
    let checkout = match_service("checkout");
    let access = match_service("access");
    // Otherwise the events without the field would be the largest group.
    let require_field = |field: &str| {
        Filter::new(
            format!("{field}:*"),
            format!("{field}:*"),
            format!("{field} != defaultValueOfArgumentType({field})"),
        )
    };
    let by_minute = AggregateSpec {
        step: Some(MINUTE),
        ..AggregateSpec::default()
    };
    let durations = AggregateSpec {
        value: Some("duration_ms".to_owned()),
        ..group_by(&["endpoint"])
    };
    let field_names = Operation::Stats {
        filter: "*".to_owned(),
        aggregate: AggregateSpec {
            by: GroupBy::FieldName,
            ..AggregateSpec::default()
        },
    };
    vec![
        Case::stats(
            "count by service and level",
            &match_all(),
            group_by(&["service", "level"]),
        ),
        Case::stats("errors per minute", &match_errors(), by_minute),
        Case::stats(
            "p99 by endpoint",
            &checkout.and(&require_field("endpoint")),
            durations,
        ),
        Case::stats("statuses in the access log", &access, group_by(&["status"])),
        Case::top(
            "top tenants",
            &checkout.and(&require_field("tenant")),
            "tenant",
        ),
        Case::top("top users", &require_field("user_id"), "user_id"),
        Case::top(
            "top sessions",
            &checkout.and(&require_field("session_id")),
            "session_id",
        ),
        Case::top("top addresses in the access log", &access, "client"),
        Case::top(
            "top addresses of errors",
            &match_errors().and(&require_field("client_ip")),
            "client_ip",
        ),
        Case {
            sql: None,
            ..Case::new(
                "field names",
                "rows",
                field_names,
                "* | field_names".to_owned(),
                String::new(),
            )
        },
    ]
}
