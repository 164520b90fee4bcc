//! Seeded random input.

use crate::invariants::check_invariants;
use crate::support::{list_example_lines, make_format, read};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::Value;

#[test]
fn invariants_hold_on_spliced_lines() {
    let lines = list_example_lines();
    let fragments = [
        "\n",
        "\r\n",
        "\n\tat a.B\n",
        "\n{\n",
        "\n}\n",
        "\0",
        "\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0",
        "\"",
        "\\",
        "é",
        " ",
        " Traceback (most recent call last):\n",
        "\n2024-03-05T10:00:00Z stdout P ",
        "\n2024-03-05T10:00:01Z stdout F ",
        "\n2024-03-05T10:00:02Z stderr F ",
    ];
    let format = make_format();
    for seed in 0..3000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut bytes = Vec::new();
        for _ in 0..random.random_range(1..12) {
            let line = lines.choose(&mut random).unwrap().as_bytes();
            let cut = random.random_range(0..=line.len());
            bytes.extend(
                *[line, &line[..cut], &line[cut..]]
                    .choose(&mut random)
                    .unwrap(),
            );
            bytes.extend(
                fragments[..random.random_range(1..=fragments.len())]
                    .choose(&mut random)
                    .unwrap()
                    .bytes(),
            );
        }
        check_invariants(
            &format.for_file(&bytes),
            0,
            &bytes,
            random.random_range(1..200),
        );
    }
}

#[test]
fn invariants_hold_on_shuffled_parts_of_records() {
    let prefixes = [
        "",
        "",
        "2024-03-05 10:00:01,123 ERROR [stderr] (task-1) ",
        "2024-03-05 10:00:01,124 ERROR [stderr] (task-2) ",
        "2024-03-05 10:00:01 INFO ",
        "Mar  5 10:00:01 web1 shop[7]: ",
        "2024-03-05T10:00:01Z stdout F ",
        "2024-03-05T10:00:01Z stdout P ",
        "2024-03-05T10:00:09Z stderr F ",
    ];
    let texts = [
        "",
        "healthy",
        "a.b.LockException: held",
        "\tat a.B.c(B.java:7)",
        "\tat a.B.d(B.java:9)",
        "Caused by: a.Fault",
        "Traceback (most recent call last):",
        "  File \"a.py\", line 1, in <module>",
        "  File \"a.py\", line 2, in run",
        "ERROR: duplicate key",
        "    INFO 2024-03-05 09:00:00 warm",
        " WARNING 2024-03-05 09:00:00 cold",
        "{\"level\":\"error\",\"causes\":[",
        "{\"level\":\"info\",\"ms{\"level\":\"warn\",\"msg\":\"a\"}",
        "\"a\"]}",
        "#033[31mERROR#011\x1b[0mfailed",
    ];
    let format = make_format();
    for seed in 0..3000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let prefixes = [(); 3].map(|()| prefixes.choose(random).unwrap());
        let log = String::from_iter((0..random.random_range(1..40)).map(|_| {
            let ending = if random.random_bool(0.1) {
                "\r\n"
            } else {
                "\n"
            };
            format!(
                "{}{}{ending}",
                prefixes.choose(random).unwrap(),
                texts.choose(random).unwrap()
            )
        }));
        let bytes = &log.as_bytes()[..log.len() - random.random_range(0..2)];
        check_invariants(
            &format.for_file(bytes),
            0,
            bytes,
            random.random_range(1..200),
        );
    }
}

fn generate_string(random: &mut StdRng) -> String {
    let characters = [
        'a', 'Z', '7', ' ', '"', '\\', '/', '\n', '\t', '\u{1}', 'é', '😀', '{', ']', ',', ':',
    ];
    (0..random.random_range(1..40))
        .map(|_| characters.choose(random).unwrap())
        .collect()
}

fn generate_object(random: &mut StdRng, depth: usize) -> Value {
    (0..random.random_range(0..5))
        .map(|_| (generate_string(random), generate_value(random, depth + 1)))
        .collect()
}

fn generate_value(random: &mut StdRng, depth: usize) -> Value {
    match random.random_range(0..if depth < 4 { 8 } else { 6 }) {
        0 => Value::Null,
        1 => random.random::<bool>().into(),
        2 => random.random::<i64>().into(),
        3 => (random.random::<f64>() * 1e30).into(),
        4 | 5 => generate_string(random).into(),
        6 => generate_object(random, depth),
        _ => (0..random.random_range(0..4))
            .map(|_| generate_value(random, depth + 1))
            .collect(),
    }
}

fn flatten_value(name: &str, value: &Value, fields: &mut Vec<(String, String)>) {
    match value {
        Value::Null => {}
        Value::String(text) => fields.push((name.into(), text.clone())),
        Value::Array(elements) => elements
            .iter()
            .for_each(|element| flatten_value(name, element, fields)),
        Value::Object(members) => {
            let prefix = if name.is_empty() {
                String::new()
            } else {
                format!("{name}.")
            };
            members
                .iter()
                .for_each(|(key, member)| flatten_value(&format!("{prefix}{key}"), member, fields));
        }
        _ => fields.push((name.into(), value.to_string())),
    }
}

#[test]
fn json_fields_equal_those_of_serde_json() {
    for seed in 0..2000 {
        let object = generate_object(&mut StdRng::seed_from_u64(seed), 0);
        let mut expected = Vec::new();
        flatten_value("", &object, &mut expected);
        let ascii = object
            .to_string()
            .replace('é', "\\u00e9")
            .replace('😀', "\\uD83D\\uDE00")
            .replace('/', "\\/");
        for text in [object.to_string(), format!("{object:#}"), ascii] {
            let events = read(&text);
            let fields = events.iter().flat_map(|event| &event.fields);
            let actual: Vec<_> = fields
                .map(|field| (field.name.clone(), field.value.clone()))
                .collect();
            assert_eq!(actual, expected, "{text}");
        }
    }
}
