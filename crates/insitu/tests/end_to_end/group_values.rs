//! Which values of an event an aggregate puts in one row, with and without the index.

use crate::causes::{run_command, write_log};
use crate::support::{share_machine, start_cluster};
use serde_json::{Value, json};
use std::path::Path;

/// Enough for the index to hold the events.
const REPEAT_COUNT: i64 = 3_000;

/// Each case is the arguments of `stats`, and its rows as "GROUP COUNT SUM DISTINCT" for one repetition.
fn check_rows(logs: &Path, cases: &[(&[&str], &[&str])]) {
    let cluster = start_cluster(logs);
    for is_indexed in [false, true] {
        if is_indexed {
            cluster.client.wait_until_indexed().unwrap();
        }
        for (arguments, expected) in cases {
            let (rows, summary) = run_command(&cluster.client, &[&["stats"], *arguments].concat());
            assert_eq!(summary["status"], "complete", "{summary}");
            let mut actual = Vec::from_iter(rows.iter().map(describe_row));
            actual.sort();
            assert_eq!(actual, *expected, "{arguments:?}, indexed: {is_indexed}");
        }
    }
}

fn describe_row(row: &Value) -> String {
    let scale = |value: &Value| match value.as_f64() {
        Some(number) => (number / REPEAT_COUNT as f64).to_string(),
        None => "-".into(),
    };
    let group = (row["group"].as_object().into_iter().flatten())
        .map(|(_, value)| value.as_str().unwrap_or("-"));
    let distinct = row["distinct"].as_u64().unwrap_or(0);
    let (count, sum) = (scale(&row["count"]), scale(&row["value"]["sum"]));
    format!(
        "{} {count} {sum} {distinct}",
        Vec::from_iter(group).join("/")
    )
}

fn check_events(events: &[Value], cases: &[(&[&str], &[&str])]) {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let repetitions = (0..REPEAT_COUNT)
        .flat_map(|second| events.iter().map(move |event| (second, event.clone())));
    write_log(logs.path(), "node", "shop", repetitions);
    check_rows(logs.path(), cases);
}

#[test]
fn members_are_paired_only_within_one_array_element() {
    let events = [
        json!({"case": "gaps", "items": [
            {"sku": "a", "price": 1, "depot": "x"},
            {"sku": "b", "price": null, "depot": "y"},
            {"sku": "c", "price": 100},
            {"price": 7},
        ]}),
        json!({"case": "single", "items": [{"sku": "a"}, {"price": 5}]}),
        json!({"case": "nested", "items": [
            {"sku": "a", "price": {"amount": 1}, "parts": [{"mass": 2}, {"mass": 3}]},
            {"sku": "b", "price": {"amount": 100}, "parts": [{"mass": 10}]},
        ]}),
        json!({"case": "independent", "order": {"tags": ["a", "b"], "zones": ["x", "y"], "total": 4}}),
    ];
    check_events(
        &events,
        &[
            (
                &["case:gaps", "--by=items.sku", "--value=items.price"],
                &["- 1 7 0", "a 1 1 0", "b 1 - 0", "c 1 100 0"],
            ),
            (
                &["case:gaps", "--by=items.sku", "--distinct=items.depot"],
                &["a 1 - 1", "b 1 - 1", "c 1 - 0"],
            ),
            (
                &["case:single", "--by=items.sku", "--value=items.price"],
                &["- 1 5 0", "a 1 - 0"],
            ),
            (
                &[
                    "case:nested",
                    "--by=items.sku",
                    "--value=items.price.amount",
                ],
                &["a 1 1 0", "b 1 100 0"],
            ),
            (
                &["case:nested", "--by=items.sku", "--value=items.parts.mass"],
                &["a 1 5 0", "b 1 10 0"],
            ),
            (
                &[
                    "case:independent",
                    "--by=order.tags,order.zones",
                    "--value=order.total",
                ],
                &["a/x 1 4 0", "a/y 1 4 0", "b/x 1 4 0", "b/y 1 4 0"],
            ),
        ],
    );
}

#[test]
fn every_match_of_an_extract_counts_and_its_groups_stay_paired() {
    let extract = r"--extract=(?<sku>SKU-\d+)( x(?<quantity>\d+))?";
    check_events(
        &[
            json!({"message": "out of stock SKU-1 x3, SKU-2, SKU-3 x4"}),
            json!({"message": "paid took=15ms", "size": 15}),
        ],
        &[
            (
                &["stock", extract, "--by=sku", "--value=quantity"],
                &["SKU-1 1 3 0", "SKU-2 1 - 0", "SKU-3 1 4 0"],
            ),
            (
                &["stock", extract, "--value=quantity", "--distinct=sku"],
                &[" 1 7 3"],
            ),
            // A pair or a field that repeats the extracted value is no second value.
            (
                &["paid", r"--extract=took=(?<took>\d+)", "--value=took"],
                &[" 1 15 0"],
            ),
            (
                &["paid", r"--extract=took=(?<size>\d+)", "--value=size"],
                &[" 1 15 0"],
            ),
        ],
    );
}

#[test]
fn long_values_stay_distinct_and_long_lists_are_summed_whole() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let events = (0..30).map(|index| {
        let statement = format!("select {} from table{}", "é, ".repeat(400), index % 3);
        (
            index,
            json!({"statement": statement, "times": (["1"; 1_000].join(", "))}),
        )
    });
    write_log(logs.path(), "node", "shop", events);
    let cluster = start_cluster(logs.path());
    let list_rows = |arguments: &[&str]| run_command(&cluster.client, arguments).0;
    let rows = list_rows(&["stats", "--by=statement"]);
    assert_eq!(
        Vec::from_iter(rows.iter().map(|row| &row["count"])),
        [10; 3]
    );
    let rows = list_rows(&["stats", "--distinct=statement", "--value=times"]);
    assert_eq!(rows[0]["distinct"], 3);
    assert_eq!(rows[0]["value"]["sum"], 30_000.0);
}

#[test]
fn groups_that_are_not_utf8_have_different_names() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    std::fs::create_dir(logs.path().join("node")).unwrap();
    let lines = b"time=2024-01-01T00:00:00Z msg=in user=M\xfcller\ntime=2024-01-01T00:00:01Z msg=in user=M\xf6ller\n";
    std::fs::write(logs.path().join("node/app.log"), lines).unwrap();
    let cluster = start_cluster(logs.path());
    let (rows, _) = run_command(&cluster.client, &["stats", "--by=user"]);
    let names = Vec::from_iter(rows.iter().map(|row| &row["group"]["user"]));
    assert_eq!(names, [r"M\xf6ller", r"M\xfcller"]);
}

#[test]
fn addresses_are_not_summed() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let numbers = (0..REPEAT_COUNT).map(|index| (index, json!({"peer": index % 100})));
    write_log(logs.path(), "node", "numbers", numbers);
    let addresses = (0..REPEAT_COUNT).map(|index| {
        (
            index,
            json!({"peer": format!("10.0.{}.{}", index / 250, index % 250)}),
        )
    });
    write_log(logs.path(), "node", "addresses", addresses);
    check_rows(logs.path(), &[(&["--value=peer"], &[" 2 49.5 0"])]);
}

#[test]
fn members_are_paired_in_otlp_and_in_repeated_pairs() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let elements = [("a", "1"), ("b", "100")].map(|(sku, price)| {
        json!({"kvlistValue": {"values": [
            {"key": "sku", "value": {"stringValue": sku}},
            {"key": "price", "value": {"intValue": price}},
        ]}})
    });
    let attributes = json!([{"key": "items", "value": {"arrayValue": {"values": elements}}}]);
    let record = json!({"timeUnixNano": "1700000000000000000", "body": {"stringValue": "otlp"}, "attributes": attributes});
    let batch = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]});
    let pairs =
        "time=2024-01-01T00:00:00Z msg=pairs items.sku=a items.price=1 items.sku=b items.price=100";
    std::fs::create_dir(logs.path().join("node")).unwrap();
    for (name, line) in [
        ("node/otlp.log", batch.to_string()),
        ("node/pairs.log", pairs.into()),
    ] {
        std::fs::write(
            logs.path().join(name),
            (line + "\n").repeat(REPEAT_COUNT as usize),
        )
        .unwrap();
    }
    let expected: &[&str] = &["a 1 1 0", "b 1 100 0"];
    check_rows(
        logs.path(),
        &[
            (&["otlp", "--by=items.sku", "--value=items.price"], expected),
            (
                &["pairs", "--by=items.sku", "--value=items.price"],
                expected,
            ),
        ],
    );
}

#[test]
fn a_logged_field_is_not_summed_beside_its_extracted_value() {
    check_events(
        &[json!({"message": "paid 12.5000 EUR", "amount": 12.5})],
        &[(
            &[r"--extract=paid (?<amount>[\d.]+)", "--value=amount"],
            &[" 1 12.5 0"],
        )],
    );
}

#[test]
fn repeated_pairs_are_paired_whatever_their_names() {
    let messages = [
        "undotted sku=a price=1 sku=b price=20 total=5",
        "listed Order(id=9, items=[Item(sku=a, id=1, price=1), Item(sku=b, id=2, price=20)])",
        "nested item.sku=a item.price.net=1 item.sku=b item.price.net=20",
        "tagged item.sku=a item.tag=x item.tag=y item.price=1 item.sku=b item.price=20",
        "gaps sku=c sku=a price=1 sku=d sku=b price=20",
        "leading i.id=1 i.sku=c i.id=2 i.price=1 i.sku=a i.id=3 i.price=20 i.sku=b",
        "separate sku=a size=1 sku=b size=2 price=1 method=x price=20 method=y",
    ];
    let paired: &[&str] = &["a 1 1 0", "b 1 20 0"];
    check_events(
        &messages.map(|message| json!({"message": message})),
        &[
            (&["undotted", "--by=sku", "--value=price"], paired),
            (
                &["undotted", "--by=sku", "--value=total"],
                &["a 1 5 0", "b 1 5 0"],
            ),
            (
                &["undotted", "--by=sku,price"],
                &["1/a 1 - 0", "20/b 1 - 0"],
            ),
            (&["listed", "--by=sku", "--value=price"], paired),
            (
                &["nested", "--by=item.sku", "--value=item.price.net"],
                paired,
            ),
            (&["tagged", "--by=item.sku", "--value=item.price"], paired),
            (
                &["gaps", "--by=sku", "--value=price"],
                &["a 1 1 0", "b 1 20 0", "c 1 - 0", "d 1 - 0"],
            ),
            (
                &["leading", "--by=i.sku", "--value=i.price"],
                &["a 1 1 0", "b 1 20 0", "c 1 - 0"],
            ),
            (
                &["separate", "--by=sku", "--value=price"],
                &["a 1 21 0", "b 1 21 0"],
            ),
        ],
    );
}

#[test]
fn summed_array_is_paired_with_a_sibling_of_its_length() {
    let event = json!({
        "item": {"sku": ["a", "b"], "price": [1, 20], "fees": [1, 2, 3]},
        "tags": ["a", "b"],
    });
    check_events(
        &[event],
        &[
            (
                &["--by=item.sku", "--value=item.price"],
                &["a 1 1 0", "b 1 20 0"],
            ),
            (
                &["--by=item.sku", "--value=item.fees"],
                &["a 1 6 0", "b 1 6 0"],
            ),
            (
                &["--by=tags", "--value=item.price"],
                &["a 1 21 0", "b 1 21 0"],
            ),
        ],
    );
}

#[test]
fn first_error_prefix_is_no_part_of_an_unknown_field() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let event =
        json!({"message": "paid", "tenant": "a", "trace_id": "4bf92f3577b34da6a3ce929d0e0e4736"});
    write_log(logs.path(), "node", "shop", [(0, event)].into_iter());
    let cluster = start_cluster(logs.path());
    for (field, expected) in [
        ("service", None),
        ("tenant", None),
        ("tennant", Some("no searched event has the field `tennant`")),
    ] {
        let group = format!("--by=first_error.{field}");
        let (_, summary) = run_command(&cluster.client, &["traces", "{paid}", &group]);
        let notice = summary["notices"][0].as_str();
        assert_eq!(notice.and_then(|notice| notice.split(';').next()), expected);
    }
}

#[test]
fn duplicate_keys_and_reordered_members_add_no_element() {
    let messages = [
        "mirrored tenant=t user=u user=u tenant=t bytes=5",
        "uneven tenant=t user=u tenant=t user=u tenant=t bytes=5",
        "tagged tag=x tag=y user=u tag=x tag=y user=u bytes=5",
        "reordered i.price=1 i.sku=a i.sku=b i.price=20 i.sku=c i.price=300",
        "equal sku=a price=1 sku=c sku=b price=1",
    ];
    check_events(
        &messages.map(|message| json!({"message": message})),
        &[
            (
                &["mirrored", "--by=tenant,user", "--value=bytes"],
                &["t/u 1 5 0"],
            ),
            (
                &["uneven", "--by=tenant,user", "--value=bytes"],
                &["t/u 1 5 0"],
            ),
            (
                &["equal", "--by=price,sku"],
                &["-/c 1 - 0", "1/a 1 - 0", "1/b 1 - 0"],
            ),
            (&["tagged", "--by=tag,user"], &["x/u 1 - 0", "y/u 1 - 0"]),
            (
                &["reordered", "--by=i.sku", "--value=i.price"],
                &["a 1 1 0", "b 1 20 0", "c 1 300 0"],
            ),
            (
                &["equal", "--by=sku", "--value=price"],
                &["a 1 1 0", "b 1 1 0", "c 1 - 0"],
            ),
        ],
    );
}

#[test]
fn summed_array_is_paired_inside_an_element_and_with_itself() {
    let event = json!({
        "orders": [{"sku": ["a", "b"], "price": [1, 20]}, {"sku": ["c"], "price": [3, 4]}],
        "item": {"price": [1, 20]},
    });
    check_events(
        &[event],
        &[
            (
                &["--by=orders.sku", "--value=orders.price"],
                &["a 1 1 0", "b 1 20 0", "c 1 7 0"],
            ),
            (
                &["--by=item.price", "--value=item.price"],
                &["1 1 1 0", "20 1 20 0"],
            ),
        ],
    );
}

#[test]
fn summed_array_with_a_null_is_paired() {
    let build_event =
        |case, sku, price| json!({"case": case, "item": {"sku": sku, "price": price}});
    let build_attribute =
        |key, values| json!({"key": key, "value": {"arrayValue": {"values": values}}});
    let attributes = [
        build_attribute(
            "item.sku",
            json!([{"stringValue": "a"}, {"stringValue": "b"}]),
        ),
        build_attribute("item.price", json!([{}, {"intValue": "5"}])),
    ];
    let record = json!({"body": {"stringValue": "otlp"}, "attributes": attributes});
    let events = [
        build_event("middle", json!(["a", "b", "c"]), json!([1, null, 20])),
        build_event("both", json!(["a", null, "c"]), json!([1, 20, null])),
        build_event("single", json!(["a", "b"]), json!([null, 5])),
        build_event("disjoint", json!(["a", null]), json!([null, 5])),
        build_event("longer", json!(["a", "b"]), json!([1, null, 20])),
        build_event("scalar", json!("a"), json!([1, null, 20])),
        json!({"case": "nested", "item": [
            {"sku": ["a", "b"], "price": [null, 5]},
            null,
            {"sku": ["c", "d"], "price": [7, null]},
        ]}),
        json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}),
    ];
    check_prices(
        &events,
        ["--by=item.sku", "--value=item.price"],
        &[
            ("middle", &["a 1 1 0", "b 1 - 0", "c 1 20 0"]),
            ("both", &["- 1 20 0", "a 1 1 0", "c 1 - 0"]),
            ("single", &["a 1 - 0", "b 1 5 0"]),
            ("disjoint", &["- 1 5 0", "a 1 - 0"]),
            ("longer", &["a 1 21 0", "b 1 21 0"]),
            ("scalar", &["a 1 21 0"]),
            ("nested", &["a 1 - 0", "b 1 5 0", "c 1 7 0", "d 1 - 0"]),
            ("otlp", &["a 1 - 0", "b 1 5 0"]),
        ],
    );
}

#[test]
fn summed_name_outside_a_printed_list_belongs_to_none_of_its_records() {
    let messages = [
        "before Order(price=21, items=[Item(sku=a, price=1), Item(sku=b, price=20)])",
        "after Order{items=[Item{sku=a, price=1}, Item{sku=b, price=20}], price=21}",
        "single Order[price=21, items=[Item[sku=a, price=1]]]",
        r#"gaps price=21 items=[{sku=a, note=":)"}, {sku=b, price=20}]"#,
        "outer Order(sku=a, price=21, fees=[Fee(price=1), Fee(price=2)])",
        "unlisted sku=a (price=1) sku=b (price=20)",
    ];
    let expected: &[&str] = &["- 1 21 0", "a 1 1 0", "b 1 20 0"];
    check_prices(
        &messages.map(|message| json!({"message": message})),
        ["--by=sku", "--value=price"],
        &[
            ("before", expected),
            ("after", expected),
            ("single", &["- 1 21 0", "a 1 1 0"]),
            ("gaps", &["- 1 21 0", "a 1 - 0", "b 1 20 0"]),
            ("outer", &["a 1 24 0"]),
            ("unlisted", &["a 1 1 0", "b 1 20 0"]),
        ],
    );
}

/// Each case is a filter and its rows.
fn check_prices(events: &[Value], [group, value]: [&str; 2], cases: &[(&str, &[&str])]) {
    let arguments = Vec::from_iter(cases.iter().map(|case| [case.0, group, value]));
    let cases = (arguments.iter().zip(cases)).map(|(arguments, case)| (&arguments[..], case.1));
    check_events(events, &Vec::from_iter(cases));
}

#[test]
fn exact_name_outranks_its_other_spellings() {
    let events = [
        json!({"@version": "1", "version": "2.4", "order": {"id": 11}, "order_id": "o-5"}),
        json!({"@version": "1", "orderId": "o-6"}),
    ];
    check_events(
        &events,
        &[
            (&["--by=version"], &["- 1 - 0", "2.4 1 - 0"]),
            (&["version:1", "--by=version"], &[]),
            (&["--by=@version"], &["1 2 - 0"]),
            (&["--by=order_id"], &["o-5 1 - 0", "o-6 1 - 0"]),
            (&["--by=order.id"], &["11 1 - 0", "o-6 1 - 0"]),
        ],
    );
}

#[test]
fn pair_that_an_exception_repeats_is_summed_once() {
    let messages = [
        "repeated amount=5\na.CardException: declined amount=5\n\tat a.B.c(B.java:1)\nCaused by: a.Denial: amount=5",
        "chained\na.CardException: sku=a amount=5\nCaused by: a.Denial: sku=b amount=5",
        "several amount=5 amount=7\na.CardException: amount=5 amount=7",
        "listed\nsku=a amount=5\nsku=b amount=5",
        "thrown\na.CardException: sku=a amount=5 sku=b amount=5",
    ];
    check_prices(
        &messages.map(|message| json!({"message": message})),
        ["--by=service", "--value=amount"],
        &[
            ("repeated", &["shop 1 5 0"]),
            ("chained", &["shop 1 10 0"]),
            ("several", &["shop 1 12 0"]),
            ("listed", &["shop 1 10 0"]),
            ("thrown", &["shop 1 10 0"]),
        ],
    );
}

#[test]
fn durations_of_java_dotnet_and_other_locales_are_compared_and_summed() {
    let values = [
        "2.5s",
        "2,5s",
        "PT2.5S",
        "00:00:02.5000000",
        "PT0.5S",
        "12:30",
    ];
    check_events(
        &values.map(|value| json!({"took": value})),
        &[
            (
                &["took>1s", "--by=service", "--value=took"],
                &["shop 4 10000 0"],
            ),
            (&["took<1s", "--by=service"], &["shop 1 - 0"]),
        ],
    );
}

#[test]
fn records_of_a_printed_map_stay_paired() {
    let messages = [
        "mapped Order(price=21, items={x=Item(sku=a, price=1), y=Item(sku=b, price=20)})",
        "braced Order{price=21, items=[Item{sku=a, price=1, size=Size{mass=2}}, Item{sku=b, price=20}]}",
        "nested Order{price=21, items=[Item{sku=a, cost=Cost{price=1}}, Item{sku=b, cost=Cost{price=20}}]}",
    ];
    let expected: &[&str] = &["- 1 21 0", "a 1 1 0", "b 1 20 0"];
    check_prices(
        &messages.map(|message| json!({"message": message})),
        ["--by=sku", "--value=price"],
        &[
            ("mapped", expected),
            ("braced", expected),
            ("nested", expected),
        ],
    );
}

#[test]
fn key_ignores_another_spelling_beside_its_exact_name() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let event = json!({"message": "paid", "order": {"id": "row-11"}, "order_id": "o-5"});
    write_log(logs.path(), "node", "shop", [(0, event)].into_iter());
    let cluster = start_cluster(logs.path());
    let (_, summary) = run_command(&cluster.client, &["traces", "{paid}", "--key=order_id"]);
    assert_eq!(summary["count"]["total"], 1);
}

#[test]
fn error_is_no_variant_of_informational_templates() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let events = ["created", "authorized", "captured", "settled", "declined"].map(|state| {
        let level = if state == "declined" { "error" } else { "info" };
        json!({"level": level, "message": format!("payment was {state}")})
    });
    write_log(logs.path(), "node", "shop", (0..).zip(events));
    let cluster = start_cluster(logs.path());
    let (rows, _) = run_command(&cluster.client, &["patterns"]);
    assert!(
        rows.iter()
            .any(|row| row["template"] == "payment was declined"),
        "{rows:?}"
    );
}

#[test]
fn placeholder_under_the_exact_name_hides_no_other_spelling() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let events = (0..REPEAT_COUNT).map(|second| {
        let placeholder = ["", "-"][second as usize % 2];
        (
            second,
            json!({"message": "paid", "orderId": "o-5", "order_id": placeholder}),
        )
    });
    write_log(logs.path(), "node", "shop", events);
    check_rows(logs.path(), &[(&["--by=order_id"], &["o-5 1 - 0"])]);
    let cluster = start_cluster(logs.path());
    let (_, summary) = run_command(
        &cluster.client,
        &["traces", "{paid}", "--key=order_id", "-n0"],
    );
    assert_eq!(summary["count"]["total"], 1);
}

#[test]
fn index_sums_a_pair_once_that_an_exception_repeats() {
    let event = json!({"message": "failed amount=5\na.PayException: amount=5"});
    check_events(&[event], &[(&["--value=amount"], &[" 1 5 0"])]);
}
