//! Text, names and syntax as users type and paste them.

use crate::filter::evaluate;
use insitu_query::syntax::{parse_filter, quote_value};

#[track_caller]
fn check_line(line: impl AsRef<[u8]>, matching: &[&str], rejecting: &[&str]) {
    for text in matching.iter().chain(rejecting) {
        let filter = parse_filter(text).unwrap_or_else(|error| panic!("{text}: {error}"));
        assert_eq!(evaluate(&filter, &line), matching.contains(text), "{text}");
    }
}

#[test]
fn words_are_found_in_scripts_without_spaces() {
    check_line(
        "2027-01-07T10:00:00Z WARN Redis接続がタイムアウトしました 42件 결제가 실패 ข้อผิดพลาด",
        &[
            "redis",
            "接続",
            "タイムアウト",
            "42",
            "결제",
            "ผิดพลาด",
            "message:続が*ました",
            "redis接続",
        ],
        &["edis", "続接", "4", "接続か"],
    );
}

#[test]
fn normalization_case_and_latin1_do_not_matter() {
    let matching = [
        "José",
        "JOSE\u{301}",
        "user:josé",
        "jos*",
        "ガス",
        "istanbul",
        "İSTANBUL",
        "ışık",
    ];
    for line in [
        "user=José ガス İstanbul IŞIK",
        "user=Jose\u{301} カ\u{3099}ス I\u{307}stanbul ışık",
    ] {
        check_line(
            format!("2027-01-07T10:00:00Z INFO {line}"),
            &matching,
            &["jose", "カ", "stanbul"],
        );
    }
    check_line(
        b"2027-01-07T10:00:00Z INFO \xc9lodie STRA\xdfE \xdcBERF\xc4LLIG caf\xe9s city=K\xf6ln",
        &["élodie", "straße", "überfällig", "café*", "city:köln"],
        &["café", "alodie", "city:kölner"],
    );
    check_line("2027-01-07T10:00:00Z INFO caf错", &[], &["café*"]);
}

#[test]
fn copied_text_finds_its_line() {
    for line in [
        r#"ts=2027-01-07T10:00:00Z level=warn msg="disk \"a\" full" mount=/srv free=0"#,
        r#"{"ts":"2027-01-07T10:00:00Z","msg":"disk \u003cfull\u003e","disk":{"mount": "/srv"},"cause":null,"ok":false}"#,
        "2027-01-07 10:00:00,123 ERROR [pool-1] c.e.Disk - disk full mount=/srv",
        r#"192.0.2.1 - - [07/Jan/2027:10:00:00 +0000] "GET /a?b=1 HTTP/1.1" 507 12 "-" "curl/8""#,
        "Jan  7 10:00:00 web-1 sshd[812]: Failed password for root",
        "ERROR:root:disk full",
        r#"{"log":"disk full\n","stream":"stderr","time":"2027-01-07T10:00:00Z"}"#,
    ] {
        let pieces: Vec<&str> = line.split_inclusive([' ', ',']).collect();
        for length in 2..=pieces.len() {
            for text in pieces.windows(length).map(<[&str]>::concat) {
                // Punctuation alone is not searched across values.
                if text
                    .split_whitespace()
                    .all(|piece| piece.contains(char::is_alphanumeric))
                    || length > 3
                {
                    check_line(line, &[&quote_value(text.trim())], &[]);
                }
            }
        }
    }
    check_line(
        "ts=2027-01-07T10:00:00Z level=warn msg=throttled tenant_id=t-4 try=2",
        &[
            r#""throttled tenant""#,
            r#""throttled tenant_id""#,
            r#""t-4 try""#,
        ],
        &[r#""throttled try""#, r#""throttled ten""#, "tenant"],
    );
    let line = "2027-01-07T10:00:00.000000000Z stderr F disk full";
    check_line(line, &[&quote_value(line)], &[]);
    check_line(
        r#"{"user":"ann","try":2,"user_id":7}"#,
        &[r#""user":"ann","try":2"#, r#""\"try\":2""#],
        &[r#""user":"ann","try":3"#, "user_id", r#""ann try""#, "user"],
    );
}

#[test]
fn a_regex_without_a_field_sees_the_visible_text() {
    check_line(
        "2027-01-07T10:00:00Z \x1b[31mERROR\x1b[0m lost \x1b[3mshard\x1b[0m=4\r\n",
        &[r#"~"ERROR lost shard=\d$""#, r#"~"\[31m""#],
        &[r#"~"shard=5""#],
    );
    check_line(
        r#"{"msg":"GET \/a?b=1\u0026c=\"2\""}"#,
        &[r#"~"/a\?b=1&c=\"\d\"""#, r#"~"u0026""#],
        &[],
    );
    check_line(
        r"2027-01-07T10:00:00Z INFO C:\temp",
        &[r#"~":.temp""#],
        &[r#"~":\temp""#],
    );
}

#[test]
fn a_verbatim_regex_sees_escapes_and_color_codes() {
    check_line(
        "2027-01-07T10:00:00Z \x1b[31mERROR\x1b[0m lost\r\n",
        &[r#"~~"\[0m lost$""#, r#"lost ~~"ERROR""#],
        &[r#"~~"ERROR lost""#],
    );
    check_line(
        r#"{"msg":"GET \/a?b=1\u0026c"}"#,
        &[r#"~~"u0026""#, r#"not ~~"1&c""#],
        &[r#"~~"1&c""#],
    );
}

const REQUEST: &str = r#"{"msg":"cache miss","level":"warn","status":503,"peer":"10.1.2.3:8080","via":"2001:db8::7","took":"1m2.5s","wait_ms":1500,"upstream":"200, 600","orderId":"A-7","error":{"kind":"io"},"note":"","price":1.5,"api_version":"1.1","code":"4xx"}"#;

#[test]
fn the_syntax_of_other_tools_works() {
    check_line(
        REQUEST,
        &[
            "-hit",
            "!hit",
            "! hit",
            "-status:200",
            "-(hit or stale)",
            "+miss",
            "hit || miss",
            "miss && cache",
            "status:5xx",
            "status:50X",
            "code:4xx",
            "status:500..503",
            "status:[500 TO 503]",
            "status:{502 TO *}",
            "level:[warn TO error]",
            "status in (200, 503)",
            "status IN [200,503]",
            "status not in (200,404)",
            "status:(200, 503)",
            "status:in(503)",
            r#"orderId in ("a-7", "b, c")"#,
            "status<>200",
            "status:!200",
            "status:=503",
            "status:<504",
            "_exists_:took",
            "@status:503",
        ],
        &[
            "-miss",
            "!miss",
            r#"-"cache miss""#,
            "cache -status:503",
            "--hit",
            "-5",
            "status:4xx",
            "status:51x",
            r#"status:"5xx""#,
            "status:[500 TO 503}",
            "status in (200)",
            "status not in (503)",
            "_exists_:user",
        ],
    );
}

#[test]
fn addresses_durations_and_lists_compare_by_value() {
    check_line(
        REQUEST,
        &[
            "peer:10.0.0.0/8",
            "peer:10.1.2.0/30",
            "10.1.0.0/16",
            "via:2001:db8::/32",
            "took>1m",
            "took<=62500ms",
            "took:[1m TO 2m]",
            "wait_ms>1.4s",
            "wait_ms>=1500ms",
            "upstream>=600",
            "upstream:200",
            "upstream:2xx",
            "price:1.50",
        ],
        &[
            "peer:10.1.2.4/30",
            "via:2001:db9::/32",
            "fe80::/10",
            "took>63s",
            "took>1",
            "wait_ms>1.5s",
            "status>1ms",
            "upstream:5xx",
            "upstream:20",
            "price:1.51",
            r#"price:"1.50""#,
            "api_version:1.10",
        ],
    );
}

#[test]
fn names_match_in_any_spelling_and_objects_exist() {
    check_line(
        REQUEST,
        &[
            "order_id:a-7",
            "Order-ID:*",
            "waitMs>1",
            "REGION:eu-west",
            "error:*",
            "error_kind:io",
            r#"error!="""#,
            r#"took!="""#,
            "note:*",
            "user!=ann",
        ],
        &[
            "order:*",
            "_orderId:*",
            "err:*",
            "error:io",
            r#"note!="""#,
            r#"user!="""#,
        ],
    );
}

#[test]
fn typographic_quotes_are_quotes() {
    check_line(
        r#"ts=2027-01-07T10:00:00Z msg="connection reset by “peer”" user=“Ann Lee” to=<ann@example.com>"#,
        &[
            "“connection reset”",
            "„connection reset“",
            "«connection reset»",
            "”connection reset”",
            "“connection reset\"",
            "*“nection res”*",
            "user:“ann lee”",
            "“user”:“Ann Lee”",
            "user in (“Bo Li”, “Ann Lee”)",
            "user!=“”",
            "message~“reset by \\S+”",
            "\"by “peer”\"",
            "-“reset connection”",
            "to:ann@example.com",
            "to:\"<ann@example.com>\"",
            "\"<ann@example.com>\"",
            "\"to=<ann@example.com>\"",
        ],
        &["“reset connection”", "-“connection reset”", "user:“Ann”"],
    );
    for text in ["‘a b’", "-'a b'", "*‘a b’*", "“a b"] {
        assert!(parse_filter(text).is_err(), "{text}");
    }
}

#[test]
fn a_sign_applies_to_names_and_paths_that_start_with_punctuation() {
    check_line(
        r#"{"path":"/cart","$ref":"a","msg":"NullPointerException costs -.5 or -$5"}"#,
        &[
            "-.path:/health",
            "+.path:/cart",
            "+*exception",
            "+~\"Null\"",
            "-$ref:b",
            "-/health",
            "!/health",
            "-.5",
            "-$5",
        ],
        &["-.path:/cart", "-$ref:a", "-/cart", "!/cart", "-.6"],
    );
}

#[test]
fn comparisons_and_ranges_work_among_the_values_of_a_field() {
    check_line(
        "level=error status=503 to=<ann@example.com> msg=failed",
        &[
            "status:(>=500 or 404)",
            "status:(>500 and <= 503)",
            "status:(404, >=500)",
            "status:(>=500, 404)",
            "status:([500 TO 599] or 404)",
            "status:(!=200)",
            "level:(>=warn or debug)",
            "to:(<ann@example.com> or bob)",
        ],
        &["status:(>503 or 404)", "status:(not >=500)"],
    );
    assert!(parse_filter("status:(>=many or 404)").is_err());
}

#[test]
fn an_ipv6_address_is_found_beside_a_label_or_a_port() {
    for text in [
        "reset by 2001:db8::7: timeout",
        "peer:2001:db8::7",
        "tcp6:peer:2001:db8::7:54321",
        "[client 2001:db8::7:54321]",
        "/2001:db8:0:0:0:0:0:7:8080",
        "from 2001:db8::7.443",
    ] {
        let line = format!("2027-01-07T10:00:00Z INFO {text}");
        check_line(line, &["2001:db8::7/128"], &["2001:db9::/32"]);
    }
    check_line("2027-01-07T10:00:00Z INFO std::io::add", &[], &["::/0"]);
}

#[test]
fn pasted_json_finds_members_without_a_value() {
    check_line(
        r#"{"msg":"saved","carrier":null,"order":{"items":[]}}"#,
        &[
            r#""\"carrier\":null""#,
            r#""carrier":null"#,
            r#""msg":"saved","carrier":null"#,
            r#""\"order\":{\"items\":[]}""#,
            r#""items":[]"#,
        ],
        &[r#""\"order\":null""#, r#""order":null"#, "carrier:*"],
    );
    check_line(
        r#"{"timeUnixNano":"1799312400000000000","attributes":[{"key":"verb","value":{"stringValue":"GET"}}]}"#,
        &[r#""\"key\":\"verb\",\"value\":{\"stringValue\":\"GET\"}""#],
        &[r#""\"key\":\"verb\",\"value\":{\"stringValue\":\"PUT\"}""#],
    );
}

#[test]
fn pasted_text_may_have_the_punctuation_around_a_value() {
    check_line(
        "[2024-03-05 10:00:00] - ERROR - upload failed",
        &[r#""- upload failed""#, r#""[2024-03-05 10:00""#],
        &[r#""- failed""#, r#""[upload""#],
    );
    check_line(
        r#"{"order_id":7731,"state":"new","msg":"placed"}"#,
        &[r#""order_id":7731,"#, r#""state":"new","#],
        &[r#""order_id":773,"#, r#""order_id":7731,"state":"old","#],
    );
}

/// Spaces end a token, so the same list with spaces is the baseline. Without the fix, the ratio is over 50.
#[test]
fn values_without_spaces_parse_in_linear_time() {
    let measure_parse = |text: &str| {
        let durations = (0..5).map(|_| {
            let start = std::time::Instant::now();
            parse_filter(text).unwrap();
            start.elapsed()
        });
        durations.min().unwrap()
    };
    let list = format!("order in ({}1)", "1, ".repeat(20_000));
    let members = format!("{}\"a\":1", "\"a\":1, ".repeat(9000));
    for spaced in [list, members] {
        let compact = spaced.replace(", ", ",");
        assert!(measure_parse(&compact) < 15 * measure_parse(&spaced));
    }
}

#[test]
fn grouped_digits_are_a_number_unless_they_may_be_a_list() {
    check_line(
        "level=info elapsed_ms=123,456 took=12,250ms duration=123,456.5ms amount_paid=12,250 \
         orderIds=12,250 userid=12,250 durations_ms=100,200 backoff=100,200 pause=1,250s",
        &[
            "elapsed_ms>900",
            "took>10ms",
            "duration>2m",
            "amount_paid>900",
            "backoff>150",
        ],
        &[
            "orderIds>900",
            "userid>900",
            "durations_ms>900",
            "backoff>900",
            "pause>1m",
            "took>1s",
        ],
    );
}

/// Bug 2506. A value with two readings passes only if both do.
#[test]
fn seconds_may_have_three_decimals_and_points_may_group_thousands() {
    check_line(
        "level=info duration_s=1,250 wait_seconds=2,500 took_s=0,250 latency_s=1,250.5 elapsed_ms=1.250,00 \
         total=-12.345.678,9 rows=12,250 size=1.250,5",
        &[
            "duration_s>1",
            "duration_s<2000",
            "wait_seconds>2s",
            "took_s<1",
            "latency_s>1250",
            "elapsed_ms>1249",
            "total<-12345678",
            "rows>12000",
        ],
        &[
            "duration_s>10",
            "duration_s<10",
            "wait_seconds>1m",
            "elapsed_ms>1251",
            "size>1000",
        ],
    );
}

/// Bug 1771.
#[test]
fn comma_that_groups_no_thousands_is_a_decimal_one() {
    check_line(
        "level=info elapsed_ms=2300,75 amount=-0,125 load=12,5 ports=80,90 sizes=1,2,3",
        &["elapsed_ms>2300.7", "amount<0", "load>10", "load<13"],
        &[
            "elapsed_ms>2300.8",
            "amount<-1",
            "load>100",
            "ports>1",
            "sizes>100",
        ],
    );
}

#[test]
fn a_value_with_a_pasted_unicode_space_finds_its_line() {
    let matching = [
        "name:\"Ann\u{a0}Lee\"",
        "name:\"Ann\u{a0}L\"*",
        "~\"n\u{a0}L\"",
    ];
    check_line(
        "2027-01-07T10:00:00Z INFO name=\"Ann\u{a0}Lee\" booked",
        &matching,
        &["name:\"Ann\u{a0}Li\""],
    );
}

#[test]
fn a_unicode_space_in_a_regex_matches_no_ascii_space() {
    let line = "{\"input\":\"Ann\u{a0}Lee\",\"name\":\"Ann Lee\"}";
    check_line(
        line,
        &["input~\"Ann\u{a0}Lee\""],
        &["name~\"Ann\u{a0}Lee\""],
    );
    check_line(
        "2027-01-07T10:00:00Z INFO name=\"Ann\u{a0}Lee\" city=\"San Jose\" booked",
        &[],
        &[
            "city~\"San\u{a0}Jose\"",
            "city~\"\u{a0}\"",
            "city~\"[a-z]\u{a0}\"",
        ],
    );
}

#[test]
fn a_regex_sees_the_unicode_spaces_of_only_its_own_field() {
    let line = "2027-01-07\u{202f}10:00:00Z INFO name=\"Ann\u{a0}Lee\" payer=\"Ann Lee\" booked";
    let matching = [
        "name~\"\u{a0}\"",
        "name~\"^Ann\u{a0}Lee$\"",
        "name:\"Ann Lee\"",
    ];
    check_line(line, &matching, &["payer~\"\u{a0}\""]);
}

#[test]
fn a_regex_sees_the_unicode_spaces_of_only_the_message() {
    let line = "2027-01-07T10:00:00Z INFO name=\"Ann\u{a0}Lee\" booked";
    let in_container = serde_json::json!({"log": format!("{line}\n"), "stream": "stdout", "time": "2027-01-07T10:00:00Z"});
    for line in [
        line.into(),
        format!("{line}\n\tat a.B.c(B.java:1)"),
        in_container.to_string(),
    ] {
        let matching = [
            "message~\"\u{a0}\"",
            r#"message~"^name=.Ann\xa0Lee. booked""#,
            r#"message~"[^\x00-\x7f]""#,
            r#"message~"Ann\sLee""#,
        ];
        check_line(
            line,
            &matching,
            &["message~\"\u{a0}booked\"", "message!~\"\u{a0}\""],
        );
    }
    for line in [
        "2027-01-07\u{a0}10:00:00Z INFO Ann Lee booked",
        "{\"msg\":\"Ann Lee\",\"input\":\"Ann\u{a0}Lee\"}",
    ] {
        check_line(line, &[], &["message~\"\u{a0}\""]);
    }
}

#[test]
fn a_pasted_unicode_space_finds_its_line() {
    for line in [
        "2027-01-07T10:00:00Z INFO total 4711\u{a0}EUR",
        "{\"msg\":\"total 4711\u{a0}EUR\"}",
    ] {
        let matching = ["\"4711\u{a0}EUR\"", "message:\"4711\u{a0}EUR\""];
        check_line(line, &matching, &["\"4711\u{a0}USD\""]);
    }
}

#[test]
fn a_version_constraint_among_the_values_of_a_field_is_text() {
    check_line(
        r#"{"constraint":">=1.2.3","python":">=3.9"}"#,
        &["constraint:(>=1.2.3 or any)", "python in (>=3.9, any)"],
        &["constraint:(>=1.2.4)"],
    );
}

#[test]
fn a_pair_has_the_unit_after_its_space_and_keeps_its_number() {
    for line in [
        "2027-01-07T10:00:00Z INFO done elapsed=2.5 s, count=5 min=2 distance=9 m",
        r#"{"level":"info","msg":"done count=5 min=2 distance=9 m elapsed=2.5 s."}"#,
    ] {
        let matching = ["elapsed>2s", "elapsed>2", "elapsed:2.5", "count:5"];
        check_line(
            line,
            &matching,
            &["elapsed>3s", "elapsed>3", "count>1s", "distance>1s"],
        );
    }
}

#[test]
fn each_address_and_each_flag_of_a_list_is_a_value() {
    check_line(
        r#"ua="10.0.0.2:8080, frontend" next="unix:/run/a.sock : [::1]:80" response_flags=URX,UF,DC note="3, retrying""#,
        &[
            "ua:10.0.0.2:8080",
            "ua:frontend",
            r#"next:"[::1]:80""#,
            r#"next:"unix:/run/a.sock""#,
            "response_flags:URX",
            "responseFlags:uf",
            "response_flags:DC",
        ],
        &[
            "ua:10.0.0.2",
            "ua:front",
            "response_flags:UR",
            "response_flags:F",
            "note:3",
            "note:retrying",
        ],
    );
}

#[test]
fn letter_case_counts_in_a_termination_state() {
    check_line(
        "termination_state=sH-- state=sH--",
        &[
            "termination_state:sH--",
            "termination_state:sH*",
            "termination_state:sh--",
            "termination_state!=SH--",
            "state:SH--",
        ],
        &[
            "termination_state:SH--",
            "termination_state:S*",
            "terminationState in (SH--, SC--)",
        ],
    );
}

#[test]
fn a_duration_is_also_compared_with_the_name_that_has_a_unit() {
    for pair in ["took_ms=1500", "tookNs=1500000000", "took_seconds=1.5"] {
        check_line(
            pair,
            &["took>1s", "took:[1s TO 2s]"],
            &["took>2s", "took>1", "not took>1s"],
        );
    }
}
