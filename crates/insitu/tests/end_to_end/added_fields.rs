//! The fields that a source's `extract` and aliases add, and the elements of lists, in a scan and in the index.

use crate::support::{Fixture, share_machine};
use insitu_testkit::Query;
use insitu_testkit::time::SECOND;
use std::fs;

const CONFIG: &str = r#"
[[source]]
paths = ["*.log"]
timezone = "UTC"
service = "edge"
extract = ['\{(?<trace_id>[0-9a-f]+):', 'ORD(?<order>\d+)']
fields = { code = "status", took_ms = "took" }
"#;

/// `#` stands for a digit.
const LINES: [&str; 4] = [
    r#"2024-03-05T10:00:0#+00:00 lb haproxy[7]: 192.0.2.1:5120 [05/Mar/2024:10:00:0#.123] www app/s1 0/0/0/-1/301 50# 198 - - sH-- 1/1/1/1/0 0/0 {54ba0b0981c0ab3#:1c2e:0:1} "GET /ORD# HTTP/1.1""#,
    r#"{"DownstreamStatus":50#,"Duration":#00000000,"ServiceName":"route@file","time":"2024-03-05T10:00:0#Z"}"#,
    r#"2024-03-05T10:00:0#Z INFO proxied ORD# took=#00 ua="10.0.0.#:80, backend" termination_state=SH--"#,
    r#"2024-03-05T10:00:0#Z INFO reset response_flags=URX,UF ua=10.0.0.#:80"#,
];

#[test]
fn added_fields_and_list_elements_match_the_reference() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let directory = logs.path().join("node");
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("insitu.toml"), CONFIG).unwrap();
    let lines =
        (0..10).flat_map(|digit| LINES.map(|line| line.replace('#', &digit.to_string()) + "\n"));
    fs::write(directory.join("a.log"), String::from_iter(lines)).unwrap();
    let fixture = Fixture::start(logs.path());
    let start = 1_709_632_800 * SECOND;
    for is_indexed in [false, true] {
        if is_indexed {
            fixture.cluster.client.wait_until_indexed().unwrap();
        }
        for (filter, expected_count) in [
            ("trace_id:54ba0b0981c0ab33 status:503", 1),
            ("order:7", 2),
            ("order>=8", 4),
            ("code:502", 1),
            ("status:502", 2),
            ("service:edge duration>750ms", 2),
            ("duration:[300ms TO 310ms]", 11),
            ("took>850ms", 1),
            ("ua:10.0.0.2:80", 2),
            ("ua:backend", 10),
            ("response_flags:UF", 10),
            ("termination_state:SH--", 10),
        ] {
            let answer = fixture.check_query(&Query::search(filter, start..start + 60 * SECOND));
            assert_eq!(answer.lines.len(), expected_count, "{filter}");
        }
    }
}
