//! The edges of `graph` as a table.

use super::style::{Terminal, escape_text, format_count, format_number};
use super::table::{Align, Table};
use insitu_model::graph::Edge;

pub(super) fn format_edges(terminal: &Terminal, edges: &[Edge]) -> String {
    let names = ["caller", "callee"].map(|name| (name, Align::Left));
    let numbers = [
        "calls", "errors", "inferred", "p50 ms", "p90 ms", "p99 ms", "max ms",
    ];
    let mut table = Table::new(
        names
            .into_iter()
            .chain(numbers.map(|name| (name, Align::Right))),
    );
    for edge in edges {
        let services = [&edge.caller, &edge.callee].map(|name| escape_text(name).into_owned());
        let sign = if edge.is_estimated { "≈" } else { "" };
        let counts = [edge.count, edge.error_count, edge.inferred_count]
            .map(|count| format!("{sign}{}", format_count(count)));
        let durations = match &edge.value {
            Some(value) => [value.p50, value.p90, value.p99, value.max].map(format_number),
            None => ["-"; 4].map(String::from),
        };
        table.add_row([&services[..], &counts, &durations].concat());
    }
    table.format(terminal)
}

/// A line of tab-separated values.
pub(super) fn format_edge_tsv(edge: &Edge) -> String {
    let [caller, callee] = [&edge.caller, &edge.callee].map(escape_text);
    let (count, error_count) = (edge.count, edge.error_count);
    format!(
        "{caller}\t{callee}\t{count}\t{error_count}\t{}\n",
        edge.inferred_count
    )
}
