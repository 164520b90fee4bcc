//! Lines without a level that have a timestamp after other text. Each form is both a line of the previous record's message
//! and the record of a second logger, so a rule that only trades one for the other shows as a regression.

use crate::golden::assert_no_failures;
use crate::outcomes::{Outcomes, Record};
use jiff::{SignedDuration, Timestamp};

const REQUEST_COUNT: i64 = 8;

/// Returns the records of the given second.
type CreateRecords<'a> = &'a dyn Fn(i64) -> Vec<Record>;

/// `strftime` formats.
const LINE_FORMS: [&str; 10] = [
    "17 %Y-%m-%d %H:%M:%S declined",
    "worker-3 %Y-%m-%d %H:%M:%S declined",
    "[pay] %Y/%m/%d %H:%M:%S declined",
    "o'brien %Y-%m-%d %H:%M:%S declined",
    "(1, '%Y-%m-%d %H:%M:%S', 'a')",
    "created: %Y-%m-%dT%H:%M:%SZ",
    "17,%Y-%m-%d %H:%M:%S,declined",
    "| 17 | %Y-%m-%d %H:%M:%S | declined |",
    "Last-Modified: %a, %d %b %Y %H:%M:%S GMT",
    "<14>1 %Y-%m-%dT%H:%M:%SZ web-1 pay 7 - - declined",
];

fn create_record(format: &str, second: i64, level: Option<&str>) -> Record {
    let time =
        "2026-03-05T10:00:00Z".parse::<Timestamp>().unwrap() + SignedDuration::from_secs(second);
    Record {
        text: format!("{}\n", time.strftime(format)),
        name: None,
        times: time.as_microsecond()..=time.as_microsecond(),
        level: level.map(str::to_owned),
        services: &[None, Some("pay")],
        id: None,
    }
}

#[test]
fn line_forms_do_not_regress() {
    let create_error = |second| {
        create_record(
            "%Y-%m-%d %H:%M:%S ERROR shop.pay: invalid rows",
            second,
            Some("error"),
        )
    };
    let mut outcomes = Outcomes::default();
    for form in LINE_FORMS {
        let create_line =
            |second| create_record(form, second, form.starts_with('<').then_some("info"));
        let create_joined = |second, age| {
            let mut record = create_error(second);
            record.text += &create_line(second - age).text;
            vec![record]
        };
        let roles: [(&str, CreateRecords); 4] = [
            ("record", &|second| {
                vec![create_error(second), create_line(second)]
            }),
            ("past line", &|second| create_joined(second, 100_000_000)),
            ("recent line", &|second| create_joined(second, 600)),
            ("current line", &|second| create_joined(second, 0)),
        ];
        for (role, create_records) in roles {
            let name = Some(format!("{} as {role}", form.replace(": ", ":")));
            let create_named = |second| {
                let records = create_records(second).into_iter();
                records.map(|record| Record {
                    name: name.clone(),
                    ..record
                })
            };
            let requests = (0..REQUEST_COUNT).map(create_error);
            outcomes.add_file(
                "requests",
                &Vec::from_iter(requests.chain(create_named(REQUEST_COUNT))),
            );
            outcomes.add_file(
                "repeats",
                &Vec::from_iter((0..REQUEST_COUNT).flat_map(create_named)),
            );
            outcomes.add_file("alone", &Vec::from_iter(create_named(0)));
        }
    }
    assert_no_failures(&outcomes.list_failures("line-forms"));
}
