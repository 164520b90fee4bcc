//! A retired node is a gap in each result that its logs could have changed.

use super::installation::*;
use insitu_testkit::time::format_time;
use insitu_trust::get_current_time;
use std::fs;

fn format_offset(minutes: i64) -> String {
    format_time(get_current_time() + minutes * 60_000_000)
}

fn format_line(minutes: i64, message: &str, fields: &str) -> String {
    let time = format_offset(minutes);
    format!("{{\"time\":\"{time}\",\"msg\":\"{message}\"{fields}}}\n")
}

#[test]
fn retired_node_is_a_gap_where_it_may_have_pairs_or_timeline_lines() {
    const TRACE_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
    let installation = Installation::start(&["a", "b"]);
    let trace = format!(r#","trace_id":"{TRACE_ID}""#);
    let request = r#","request_id":"7c9e6679-7425-40de-944b-e07fc1f90ae7""#;
    let pair = format_line(-1, "routed", &format!("{trace}{request}"));
    fs::write(installation.get_path("b/logs/pairs.log"), pair).unwrap();
    let steps = format_line(31, "failed", &trace) + &format_line(31, "badgateway", request);
    fs::write(installation.get_path("a/logs/steps.log"), steps).unwrap();
    let (since, until) = (format_offset(30), format_offset(40));
    let run_query = |arguments: &[&str]| {
        let arguments = [arguments, &["--since", &since, "--until", &until]].concat();
        let answer = installation.admin.run_ndjson(&arguments).unwrap();
        let is_whole = answer.traces.iter().all(|trace| trace.whole != Some(false));
        let count = answer.summary.count;
        (answer.exit_code, count.certain, count.exact, is_whole)
    };
    let linked = "{failed} and {badgateway}";
    assert_eq!(run_query(&["traces", linked]), (0, 1, true, true));
    assert_output(
        &installation.run_operator_command(&["node", "retire", "b"]),
        0,
        "",
    );
    for (arguments, expected) in [
        (&["traces", linked][..], (3, 0, false, true)),
        (&["traces", "{badgateway}"], (3, 0, false, false)),
        (&["traces", "{failed}"], (3, 1, true, false)),
        (&["trace", TRACE_ID], (3, 1, false, false)),
        // A line in the margin may have its pair in a second margin.
        (&["traces", "{failed}", "--margin=20m"], (3, 1, true, false)),
        (
            &["traces", "{failed}", "--margin=20m", "--no-link"],
            (0, 1, true, true),
        ),
        (&["traces", linked, "--margin=10m"], (0, 0, true, true)),
        (&["trace", TRACE_ID, "--margin=20m"], (0, 1, true, true)),
    ] {
        assert_eq!(run_query(arguments), expected, "{arguments:?}");
    }
    assert_eq!(run_query(&["search", "failed"]).0, 0);
}

#[test]
fn retired_node_without_an_index_is_a_gap_where_a_line_is_dated_ahead() {
    let mut installation = Installation::create(&["a", "b"]);
    super::membership::prepend_setting(&installation, "cluster/nodes/b", "index.enabled = false");
    let filler = format_line(-5, "filler", "").repeat(50_000);
    let log = format!("{filler}{}{filler}", format_line(120, "ahead", ""));
    fs::create_dir_all(installation.get_path("b/logs")).unwrap();
    fs::write(installation.get_path("b/logs/ahead.log"), log).unwrap();
    installation.deploy_node("a");
    installation.deploy_node("b");
    assert_output(
        &installation.run_operator_command(&["node", "retire", "b"]),
        0,
        "",
    );
    for (minutes, exit_code) in [(60, 3), (130, 0)] {
        let (since, until) = (format_offset(minutes), format_offset(180));
        let search = ["search", "ahead", "--since", &since, "--until", &until];
        assert_output(&installation.admin.run(&search).unwrap(), exit_code, "");
    }
}
