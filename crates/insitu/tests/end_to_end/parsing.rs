//! What parsing takes from a file's path, its modification time and its source's config.

use crate::support::{share_machine, start_cluster};
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

fn write_log(logs: &Path, path: &str, text: &str) -> fs::File {
    let path = logs.join("node").join(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, text).unwrap();
    fs::File::open(path).unwrap()
}

/// Starts a cluster on `logs`, and checks that the NDJSON output of each command has its text.
fn check_outputs(logs: &Path, cases: &[(&[&str], &str)]) {
    let _machine = share_machine();
    let cluster = start_cluster(logs);
    for (arguments, expected) in cases {
        let output = cluster
            .client
            .run(&[arguments, &["--output=ndjson"][..]].concat())
            .unwrap();
        let output = String::from_utf8_lossy(&output.stdout);
        assert!(output.contains(expected), "{arguments:?}: {output}");
    }
}

#[test]
fn a_growing_file_in_another_zone_is_ambiguous() {
    let logs = tempfile::tempdir().unwrap();
    write_log(
        logs.path(),
        "insitu.toml",
        "[[source]]\ntimezone = \"UTC\"\n",
    );
    let now = jiff::Timestamp::now();
    let format_line = |minutes: i64| {
        (now + jiff::SignedDuration::from_mins(minutes))
            .strftime("%F %T INFO served\n")
            .to_string()
    };
    write_log(logs.path(), "east.log", &format_line(330));
    write_log(logs.path(), "idle.log", &format_line(-310));
    let notices = "east.log is ambiguous: timestamps without a time zone are read as UTC, which puts the newest line 5.5 h after it was written; set the source's `timezone`\"]";
    check_outputs(logs.path(), &[(&["search", "served"], notices)]);
}

/// Bug 1740.
#[test]
fn a_shared_abbreviation_is_ambiguous_only_if_the_time_of_writing_contradicts_it() {
    let logs = tempfile::tempdir().unwrap();
    write_log(
        logs.path(),
        "insitu.toml",
        "[[source]]\ntimezone = \"UTC\"\n",
    );
    let now = jiff::Timestamp::now();
    for (name, minutes) in [("china.log", 480), ("chicago.log", -360)] {
        let time = (now + jiff::SignedDuration::from_mins(minutes)).strftime("%F %T");
        write_log(logs.path(), name, &format!("{time} CST [7] LOG:  served\n"));
    }
    let notices = "china.log is ambiguous: the abbreviation of the time zone has several meanings, and one was chosen, which puts the newest line 14 h after it was written; set the source's `timezone`\"]";
    check_outputs(logs.path(), &[(&["search", "served"], notices)]);
}

#[test]
fn a_copy_takes_the_date_in_its_name() {
    let logs = tempfile::tempdir().unwrap();
    write_log(
        logs.path(),
        "insitu.toml",
        "[[source]]\ntimezone = \"UTC\"\n",
    );
    let set_time = |file: fs::File, time: &str| {
        let seconds = time.parse::<jiff::Timestamp>().unwrap().as_second();
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds as u64))
            .unwrap();
    };
    let copy = write_log(
        logs.path(),
        "api.2024-03-05.log",
        "23:00:00 INFO first\n01:00:00 INFO copied\n",
    );
    set_time(copy, "2024-06-01T12:34:00Z");
    // Its name has the day of the rotation, and its modification time is that of its last line.
    let rotated = write_log(
        logs.path(),
        "web.log-20240306",
        "16:00:00 INFO first\n17:00:00 INFO rotated\n",
    );
    set_time(rotated, "2024-03-05T17:00:01Z");
    check_outputs(
        logs.path(),
        &[
            (&["search", "--since=all", "copied"], "2024-03-06T01:00:00"),
            (&["search", "--since=all", "rotated"], "2024-03-05T17:00:00"),
        ],
    );
}

#[test]
fn a_pair_in_a_message_hides_neither_a_path_field_nor_the_service() {
    let logs = tempfile::tempdir().unwrap();
    write_log(
        logs.path(),
        "insitu.toml",
        "[[source]]\npaths = [\"**/*.log\"]\nservice = \"operator\"\n",
    );
    let line = "2024-03-05T10:00:00Z stderr F INFO scaled namespace=shop service=cart\n";
    write_log(
        logs.path(),
        "pods/system_operator-0_0b7c1d52-41e9-4f0a-9d36-8a5e2c7f1b94/manager/0.log",
        &line.repeat(2),
    );
    check_outputs(
        logs.path(),
        &[
            (
                &[
                    "stats",
                    "--since=all",
                    "namespace:system namespace:shop container:manager service:operator",
                ],
                "\"total\":2",
            ),
            (&["stats", "--since=all", "service:cart"], "\"total\":0"),
            (
                &["stats", "--since=all", "--by=namespace", "*"],
                "\"namespace\":\"system\"",
            ),
        ],
    );
}

#[test]
fn a_word_that_may_be_the_zone_of_every_line_has_a_notice() {
    let logs = tempfile::tempdir().unwrap();
    write_log(logs.path(), "insitu.toml", "[[source]]\ntimezone = 'UTC'\n");
    let format_line = |word| format!("2024-03-05 10:00:00 {word} INFO served\n");
    write_log(logs.path(), "a.log", &format_line("NPT").repeat(2));
    write_log(
        logs.path(),
        "b.log",
        &(format_line("BOT") + &format_line("WEB")),
    );
    let notices = "a.log, NPT after each timestamp is read as a word, and the timestamp as UTC; if NPT is its time zone, set the source's `timezone`\"]";
    check_outputs(
        logs.path(),
        &[(&["search", "served", "--since=all"], notices)],
    );
}

#[test]
fn a_comparison_that_skips_a_number_like_a_list_has_a_notice() {
    let logs = tempfile::tempdir().unwrap();
    write_log(
        logs.path(),
        "a.log",
        "time=2024-03-05T10:00:00Z msg=a delay=123,456\n",
    );
    check_outputs(
        logs.path(),
        &[
            (
                &["search", "delay>900", "--since=all"],
                "one number or a list",
            ),
            (
                &["stats", "--value=delay", "--since=all"],
                "one number or a list",
            ),
        ],
    );
}

#[test]
fn a_byte_and_the_text_of_its_escape_are_groups_with_different_names() {
    let logs = tempfile::tempdir().unwrap();
    let prefix = "time=2024-03-05T10:00:00Z msg=a user=M";
    write_log(logs.path(), "a.log", &format!("{prefix}\\xfcller\n"));
    fs::write(
        logs.path().join("node/b.log"),
        [prefix.as_bytes(), b"\xfcller\n"].concat(),
    )
    .unwrap();
    let arguments = ["stats", "--by=user", "--since=all"];
    check_outputs(
        logs.path(),
        &[
            (&arguments, r#""M\\xfcller""#),
            (&arguments, r#""M\\xfcller (not UTF-8)""#),
        ],
    );
}

#[test]
fn a_result_that_lacks_an_ambiguous_or_excess_value_is_partial() {
    let logs = tempfile::tempdir().unwrap();
    let start = r#""time":"2024-03-05T10:00:00Z","trace_id":"4bf92f3577b34da6a3ce929d0e0e4736""#;
    let ids = r#"{"a":1,"b":1},"#.repeat(47_000) + r#"{"a":7}"#;
    let log =
        format!("{{{start},\"delay\":\"123,456\",\"size\":5}}\n{{{start},\"ids\":[{ids}]}}\n");
    write_log(logs.path(), "a.log", &log);
    let [partial, complete] = [
        r#""final":true,"status":"partial""#,
        r#""final":true,"status":"complete""#,
    ];
    check_outputs(
        logs.path(),
        &[
            (&["stats", "--value=delay", "--since=all"], partial),
            (&["stats", "--value=ids.a", "--since=all"], partial),
            (
                &["stats", "--value=size", "--by=delay", "--since=all"],
                complete,
            ),
            (
                &["stats", "size:5", "--value=ids.a", "--since=all"],
                complete,
            ),
            (&["traces", "{ids.a:7}", "--since=all"], partial),
            (&["status", "--wait-indexed"], ""),
            // The second query could use the tuple cache.
            (&["traces", "{delay>900}", "--since=all"], partial),
            (&["traces", "{delay>900}", "--since=all"], partial),
        ],
    );
}

#[test]
fn a_payload_states_no_duration_of_its_trace() {
    let logs = tempfile::tempdir().unwrap();
    let messages = [
        "saved OBJECT to db",
        "request body: OBJECT",
        "Slow query OBJECT",
    ];
    let lines = messages.iter().enumerate().map(|(index, message)| {
        let message = message.replace("OBJECT", r#"{"duration_ms":9000}"#);
        format!(
            "2024-03-05T10:00:00Z INFO trace_id=4bf92f3577b34da6a3ce929d0e0e473{index} {message}\n"
        )
    });
    write_log(logs.path(), "a.log", &String::from_iter(lines));
    check_outputs(
        logs.path(),
        &[
            (
                &["traces", "{not query} and duration>5s", "--since=all"],
                r#""total":2,"certain":0"#,
            ),
            (
                &["traces", "{query} and duration>5s", "--since=all"],
                r#""total":1,"certain":1"#,
            ),
        ],
    );
}

/// Writes one line for each of `messages`, 20 minutes apart. `TRACE` and a digit stand for a pair with a trace ID.
fn write_messages(messages: &[&str]) -> tempfile::TempDir {
    let logs = tempfile::tempdir().unwrap();
    let lines = messages.iter().enumerate().map(|(index, message)| {
        let message = message.replace("TRACE", "trace_id=4bf92f3577b34da6a3ce929d0e0e473");
        format!("2024-03-05T10:{:02}:00Z INFO {message}\n", index * 20)
    });
    write_log(logs.path(), "a.log", &String::from_iter(lines));
    logs
}

#[test]
fn the_object_of_a_slow_query_states_its_duration() {
    let logs = write_messages(&[r#"TRACE0 Slow query: {"duration_ms":6000}"#]);
    let query = ["traces", "{slow} and duration>5s", "--since=all"];
    check_outputs(logs.path(), &[(&query, r#""total":1"#)]);
}

#[test]
fn an_ambiguous_value_outside_all_traces_is_no_gap_for_a_pattern() {
    let logs = write_messages(&["took=2s TRACE0", "took=1,250ms", "took=2s TRACE1"]);
    check_outputs(
        logs.path(),
        &[
            (
                &["traces", "{took>1s}", "--since=all"],
                r#""final":true,"status":"complete""#,
            ),
            (
                &["search", "took>1s", "--since=all"],
                r#""final":true,"status":"partial""#,
            ),
        ],
    );
}

#[test]
fn a_number_without_a_unit_is_a_gap_if_a_comparison_depends_on_it() {
    let logs = write_messages(&[
        "served took=2s",
        "served took=2.5 s",
        "served took=0",
        "served took=3 took_ms=3",
        "proxied took=162691438",
    ]);
    let complete = r#""final":true,"status":"complete""#;
    check_outputs(
        logs.path(),
        &[
            (
                &["search", "took>1s", "--since=all"],
                r#""reason":"ambiguous""#,
            ),
            (&["search", "not took>1s", "--since=all"], "without a unit"),
            (&["search", "served took<3s", "--since=all"], complete),
            (&["search", "proxied or took>1s", "--since=all"], complete),
            (&["search", "took>1000", "--since=all"], complete),
        ],
    );
}

#[test]
fn ambiguous_value_leaves_other_timelines_whole() {
    let logs = write_messages(&["took=2s TRACE0", "took=1,250ms TRACE1"]);
    let query = ["traces", "{took>1s}", "--since=all"];
    check_outputs(logs.path(), &[(&query, r#""whole":true"#)]);
}

#[test]
fn an_excess_array_is_no_gap_for_its_sibling() {
    let logs = tempfile::tempdir().unwrap();
    let data = format!(r#"{{"status":200,"ids":[{}7]}}"#, "1,".repeat(95_000));
    let log = format!("{{\"time\":\"2024-03-05T10:00:00Z\",\"data\":{data}}}\n");
    write_log(logs.path(), "a.log", &log);
    let query = ["search", "data.status>=500", "--since=all"];
    check_outputs(
        logs.path(),
        &[(&query, r#""final":true,"status":"complete""#)],
    );
}

#[test]
fn text_output_has_a_value_with_a_unicode_space_once() {
    let _machine = share_machine();
    let logs = write_messages(&["user=\"Ann\u{3000}Lee\" logged in"]);
    let cluster = start_cluster(logs.path());
    let output = cluster
        .client
        .run(&["search", "logged", "--since=all"])
        .unwrap();
    let output = String::from_utf8_lossy(&output.stdout);
    assert_eq!(output.matches("Lee").count(), 1, "{output}");
}
