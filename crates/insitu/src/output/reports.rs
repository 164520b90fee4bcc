//! The tables of `status`, `queries` and `--explain`.

use super::style::{
    ERROR, Terminal, escape_lines, escape_text, format_bytes, format_count, format_elapsed,
    format_variant,
};
use super::table::Align::{Left, Right};
use super::table::Table;
use insitu_model::coverage::Coverage;
use insitu_model::problems::EXPIRY_WARNING;
use insitu_model::record::{LogReadCause, NodeReport, Plan, RunningQuery};
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, get_current_time};
use jiff::tz::TimeZone;

/// `expires at TIME`, if `expiry` is near.
pub fn describe_expiry(terminal: &Terminal, expiry: Micros) -> Option<String> {
    (expiry < get_current_time() + EXPIRY_WARNING)
        .then(|| format!("expires at {}", terminal.format_time(expiry, 0)))
}

pub fn format_nodes(terminal: &Terminal, nodes: &[NodeReport], coverage: &Coverage) -> String {
    let mut table = Table::new([
        ("node", Left),
        ("state", Left),
        ("version", Left),
        ("files", Right),
        ("logs", Right),
        ("index", Right),
        ("index lag", Right),
        ("oldest", Left),
        ("newest", Left),
        ("clock offset", Right),
    ]);
    let format_time =
        |time: Option<Micros>| time.map_or("-".to_owned(), |time| terminal.format_time(time, 0));
    let newest_serial = nodes
        .iter()
        .flat_map(|node| &node.health)
        .map(|health| health.inventory_serial)
        .max();
    let mut notices = String::new();
    for report in nodes {
        let node = escape_text(&report.node).into_owned();
        let health = match &report.health {
            Ok(health) => health,
            Err(reason) => {
                let entry = coverage
                    .nodes
                    .iter()
                    .find(|entry| entry.node == report.node);
                if let Some(time) = entry.and_then(|entry| entry.last_seen) {
                    notices += &format!("{node}: last seen at {}\n", terminal.format_time(time, 0));
                }
                table.add_styled_row(ERROR, [node, format_variant(reason)]);
                continue;
            }
        };
        let problems = report.list_problems(get_current_time());
        let serial = Some(health.inventory_serial).filter(|serial| Some(*serial) < newest_serial);
        // A roster may change during the query, which has brought each node a current one.
        let serial = serial.filter(|serial| !insitu_trust::is_roster_serial(*serial));
        let serial = serial.map(|serial| format!("inventory {serial} is out of date"));
        let node_notices = problems.iter().chain(&serial);
        notices.extend(node_notices.map(|notice| format!("{node}: {}\n", escape_text(notice))));
        table.add_row([
            node,
            "ok".to_owned(),
            escape_text(&health.version).into_owned(),
            format_count(health.store.file_count),
            format_bytes(health.store.log_bytes),
            format_bytes(health.store.index_bytes),
            format_bytes(health.store.index_lag_bytes),
            format_time(health.store.oldest_time),
            format_time(health.store.newest_time),
            health.clock_offset.map_or("-".to_owned(), |offset| {
                format!("{:+.1} ms", (offset / 100) as f64 / 10.0)
            }),
        ]);
    }
    table.format(terminal) + &notices
}

pub fn format_queries(terminal: &Terminal, queries: &[RunningQuery]) -> String {
    let mut table = Table::new([
        ("id", Left),
        ("user", Left),
        ("coordinator", Left),
        ("started", Left),
        ("query", Left),
    ]);
    for query in queries {
        table.add_row([
            format!("{:016x}", query.query_id),
            escape_text(&query.user).into_owned(),
            escape_text(&query.coordinator).into_owned(),
            terminal.format_time(query.started, 0),
            escape_text(&query.text).into_owned(),
        ]);
    }
    table.format(terminal)
}

pub fn format_plan(plan: &Plan) -> String {
    let columns = [
        "time",
        "network",
        "into coordinator",
        "into busiest node",
        "logs read",
        "index read",
    ];
    let mut table = Table::new(
        [("round", Left)]
            .into_iter()
            .chain(columns.map(|name| (name, Right)))
            .chain([("last node", Left)]),
    );
    for round in &plan.rounds {
        let stats = &round.stats;
        let mut cells = vec![
            format_variant(round.round),
            format_elapsed((stats.elapsed_ms * MILLISECOND as f64) as Micros),
        ];
        let byte_counts = [
            stats.network_bytes,
            stats.coordinator_bytes,
            stats.max_node_bytes,
            stats.log_bytes_read,
            stats.index_bytes_read,
        ];
        cells.extend(byte_counts.map(format_bytes));
        cells.push(escape_text(round.last_node.as_deref().unwrap_or_default()).into());
        table.add_row(cells);
    }
    let plain = Terminal {
        has_color: false,
        width: None,
        zone: TimeZone::UTC,
    };
    let format_cause = |LogReadCause { cause, bytes }: &LogReadCause| {
        format!(
            "read {} of indexed logs for {}\n",
            format_bytes(*bytes),
            escape_text(cause)
        )
    };
    format!(
        "plan: {}\n{}{}",
        escape_lines(plan.description.as_bytes()),
        table.format(&plain),
        String::from_iter(plan.log_read_causes.iter().map(format_cause))
    )
}
