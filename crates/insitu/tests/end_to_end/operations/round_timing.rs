//! The histograms and the spans of a query's rounds.

use super::installation::{Installation, TIMEOUT};
use insitu_testkit::wait_until;
use serde_json::Value;
use std::fs;

#[test]
fn each_round_has_a_histogram_and_a_span() {
    let mut installation = Installation::start(&["a"]);
    installation.admin.wait_until_indexed().unwrap();
    installation.stop_agent("a");
    let config_path = installation.get_path("a/agent.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("log_level = \"debug\"\n{config}")).unwrap();
    let log = r#"{"time":"2024-05-01T10:00:00Z","trace_id":"4bf92f3577b34da6a3ce929d0e0e4736","msg":"retrying"}"#;
    fs::write(
        installation.get_path("a/logs/payment.log"),
        format!("{log}\n{log}\n"),
    )
    .unwrap();
    installation.start_agent("a");
    installation.admin.wait_until_indexed().unwrap();

    let rounds = ["count", "join", "fetch"];
    let read_count = |round| {
        let name = format!("insitu_round_duration_seconds_count{{round=\"{round}\"}}");
        installation.read_metric("a", &name)
    };
    let counts_before = rounds.map(read_count);
    let arguments = [
        "traces",
        "{retrying} times 2",
        "--since=2024-05-01T00:00:00Z",
    ];
    assert_eq!(
        installation
            .admin
            .run_ndjson(&arguments)
            .unwrap()
            .traces
            .len(),
        1
    );
    for (round, count_before) in rounds.into_iter().zip(counts_before) {
        assert!(read_count(round) > count_before, "{round}");
        wait_until("the round's span is logged", TIMEOUT, || {
            let text = fs::read_to_string(installation.get_path("a/stderr"))?;
            let mut records = text.lines().flat_map(serde_json::from_str::<Value>);
            Ok(records.any(|record| {
                let span = &record["span"];
                span["round"] == round
                    && span["elapsed_ms"].is_f64()
                    && span["query_id"].is_string()
            }))
        })
        .unwrap();
    }
    wait_until("a call's CPU time is logged", TIMEOUT, || {
        let text = fs::read_to_string(installation.get_path("a/stderr"))?;
        let mut records = text.lines().flat_map(serde_json::from_str::<Value>);
        Ok(
            records
                .any(|record| record["message"] == "call" && record["cpu_us"].as_u64() > Some(0)),
        )
    })
    .unwrap();
}
