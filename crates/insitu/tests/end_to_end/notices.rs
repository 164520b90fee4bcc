//! A result says so when one of its events was cut or has a guessed date.

use crate::support::{ALL_TIME, share_machine, start_cluster};
use insitu_formats::limits::MAX_FRAME_BYTES;
use insitu_testkit::Query;

#[test]
fn a_cut_line_and_an_ambiguous_date_have_a_notice() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let long_line = format!(
        "2024-03-05 10:00:00 INFO first {}last\n",
        "padding ".repeat(MAX_FRAME_BYTES / 8)
    );
    let log = long_line + "2024-03-05 10:00:01 INFO neighbour\n03/05/2024 10:00:02 INFO slashes\n";
    std::fs::create_dir(logs.path().join("node")).unwrap();
    std::fs::write(logs.path().join("node/app.log"), log).unwrap();
    let cluster = start_cluster(logs.path());
    for (word, expected) in [
        ("first", Some("size limit")),
        ("last", Some("size limit")),
        ("neighbour", None),
        ("slashes", Some("date_order")),
    ] {
        let summary = cluster
            .client
            .run_query(&Query::search(word, ALL_TIME))
            .unwrap()
            .summary;
        assert_eq!(summary.count.total, 1, "{word}");
        assert_eq!(
            summary.notices.len(),
            usize::from(expected.is_some()),
            "{:?}",
            summary.notices
        );
        assert!(
            summary
                .notices
                .iter()
                .zip(expected)
                .all(|(notice, text)| notice.contains(text))
        );
    }
}

#[test]
fn footer_names_only_the_file_that_starts_after_since() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    std::fs::create_dir(logs.path().join("node")).unwrap();
    for (name, hour) in [("busy.log", "08"), ("quiet.log", "11")] {
        let line = format!("2024-03-05T{hour}:00:00Z INFO served\n");
        std::fs::write(logs.path().join("node").join(name), line).unwrap();
    }
    let cluster = start_cluster(logs.path());
    let arguments = ["stats", "--since=2024-03-05T09:00:00Z", "*"];
    let output = cluster.client.run(&arguments).unwrap();
    let footer = String::from_utf8_lossy(&output.stdout) + &*output.stderr;
    assert!(footer.contains("1 log does not reach back"), "{footer}");
    assert!(footer.contains("(quiet.log on node)"), "{footer}");
}

#[test]
fn a_pasted_pair_has_a_notice_if_urls_have_it_too() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let node_directory = logs.path().join("node");
    std::fs::create_dir(&node_directory).unwrap();
    let access_line = r#"192.0.2.9 - - [05/Mar/2024:10:00:02 +0000] "GET /track?a=1&parcel=P7 HTTP/1.1" 500 12 "-" "curl/8""#;
    std::fs::write(
        node_directory.join("access.log"),
        format!("{access_line}\n"),
    )
    .unwrap();
    let format_line = |parcel| format!("time=2024-03-05T10:00:01Z msg=lookup parcel={parcel}\n");
    std::fs::write(
        node_directory.join("app.log"),
        format_line("P7") + &format_line("P8"),
    )
    .unwrap();
    let cluster = start_cluster(logs.path());
    for (filter, expected_count, has_notice) in [
        ("parcel=P7", 1, true),
        ("parcel=P8", 1, false),
        ("parcel:P7", 1, false),
        (r#""parcel=P7""#, 2, false),
    ] {
        let query = Query::search(filter, ALL_TIME);
        let summary = cluster.client.run_query(&query).unwrap().summary;
        assert_eq!(summary.count.total, expected_count, "{filter}");
        let names_phrase = |notice: &String| notice.contains(r#"`"parcel=P7"`"#);
        assert_eq!(
            summary.notices.iter().any(names_phrase),
            has_notice,
            "{filter}"
        );
    }
}
