use insitu_query::pattern::Expression;
use insitu_query::syntax::{SyntaxError, parse_filter, parse_pattern};
use rand::prelude::*;

/// Groups as `step x count`, and limits as `[first-last:milliseconds]`.
fn describe(expression: &Expression) -> String {
    match expression {
        Expression::Sequence(sequence) => {
            let groups = sequence
                .groups
                .iter()
                .map(|group| format!("{}x{}", group.step, group.count));
            let limits = sequence.limits.iter().map(|limit| {
                format!(
                    "[{}-{}:{}]",
                    limit.first_group,
                    limit.last_group,
                    limit.duration / 1_000
                )
            });
            groups.chain(limits).collect::<Vec<_>>().join(" ")
        }
        Expression::And(left, right) => format!("({} and {})", describe(left), describe(right)),
        Expression::AndNot(left, right) => {
            format!("({} and not {})", describe(left), describe(right))
        }
        Expression::Or(left, right) => format!("({} or {})", describe(left), describe(right)),
        Expression::MinDuration(duration) => format!("{duration}us"),
    }
}

#[test]
fn patterns_follow_the_documented_precedence() {
    for (text, expected) in [
        ("({a} times 2 within 2s) then {b}", "0x2 1x1 [0-0:2000]"),
        (
            "{a} THEN {b} times 3 within 1.5s then {c}",
            "0x1 1x3 2x1 [0-1:1500]",
        ),
        (
            "{a} then ({b} then {c} within 5ms) within 1m",
            "0x1 1x1 2x1 [1-2:5] [0-2:60000]",
        ),
        ("{a} within 1s", "0x1"),
        (
            "{a} or {b} then {c} and not {d} and {e}",
            "(0x1 or ((1x1 2x1 and not 3x1) and 4x1))",
        ),
    ] {
        assert_eq!(
            describe(&parse_pattern(text).unwrap().root),
            expected,
            "{text}"
        );
    }
}

#[test]
fn steps_keep_their_text_and_negation() {
    let pattern = parse_pattern(r#"{ route:"/{id}" } and not ({b} or {c}) or {d}"#).unwrap();
    let steps: Vec<_> = pattern
        .steps
        .iter()
        .map(|step| (step.text.as_str(), step.is_negated))
        .collect();
    assert_eq!(
        steps,
        [
            (r#"route:"/{id}""#, false),
            ("b", true),
            ("c", true),
            ("d", false)
        ]
    );
}

/// `^` in `marked_text` is the expected position.
#[track_caller]
fn check_error<T: std::fmt::Debug>(
    parse: fn(&str) -> Result<T, SyntaxError>,
    marked_text: &str,
    expected: &str,
) {
    let error = parse(&marked_text.replace('^', "")).unwrap_err();
    assert_eq!(Some(error.position), marked_text.find('^'), "{error}");
    assert!(error.message.contains(expected), "{error}");
}

#[test]
fn errors_name_the_position_and_what_was_expected() {
    check_error(parse_filter, "^", "expected a word");
    check_error(parse_filter, "a and ^or b", "found `or`");
    check_error(parse_filter, "(a b^", "expected `)`");
    check_error(parse_filter, "a ^\"b c", "closing quote");
    check_error(parse_filter, "service: ^and b", "a value after `:`");
    check_error(parse_filter, "status>^2x", "expected a number");
    check_error(parse_filter, "level>=^loud", "warn, error or fatal");
    check_error(parse_filter, "message~^\"(a\"", "unclosed group");
    check_error(parse_filter, "a ^| b", "`and`");
    check_error(parse_filter, "a in (b, c^", "a value or `)`");
    check_error(parse_filter, "a in (^'b')", "straight double quotes");
    check_error(parse_filter, "a:^[b TO c]", "expected a number");
    check_error(parse_filter, "a:[1 TO 2 ^b", "`]`");
    check_error(parse_filter, "^{a} then {b}", "insitu traces");
    check_error(parse_pattern, "^level:error", "as in {level:error}");
    check_error(parse_pattern, "{a} ^{b}", "`then`");
    check_error(parse_pattern, "{a then ^{b}", "close the step");
    check_error(parse_pattern, "{a} times ^0", "a number");
    check_error(parse_pattern, "{a} then {b} within ^2", "a duration");
    check_error(parse_pattern, "{a} ^after 1s", "two events");
    check_error(parse_pattern, "{a} then {b} after ^{c}", "a duration");
    check_error(parse_pattern, "{a} times 2 after 2s ^within 1s", "exceeds");
    check_error(parse_pattern, "{a} then ^({b} or {c})", "cannot contain");
    check_error(parse_pattern, "({a} then {b}) ^times 2", "single step");
    check_error(parse_pattern, "{a} or ^not {b}", "and not");
    check_error(parse_pattern, "{a} > ^({b} then {c})", "put that outside");
    check_error(parse_pattern, "{a} >> ^({b} or {c})", "cannot contain");
    check_error(
        parse_pattern,
        "({a} > {b}) ^span_duration>1s",
        "single step",
    );
    check_error(parse_pattern, "{a} and ^span_duration>1s", "follows a step");
}

#[test]
fn calls_bind_between_times_and_then() {
    let text = "{a} times 2 > {b} span_duration>1s >> {c} then {d} within 5s";
    let nested = "((({a} times 2) > ({b} span_duration>1s) >> {c}) then {d}) within 5s";
    let root = parse_pattern(text).unwrap().root;
    assert_eq!(root, parse_pattern(nested).unwrap().root);
    assert_eq!(root.list_sequences()[0].get_operand(1), 0..3);
}

#[test]
fn span_of_a_sequence_includes_its_after() {
    for (text, expected_seconds) in [
        ("{a} then {b} after 5m", 360),
        ("{a} then {b} after 5m within 10m", 600),
        ("({a} times 2 within 2s) then ({b} times 2 AFTER 1s)", 63),
    ] {
        let span = parse_pattern(text).unwrap().root.get_max_span();
        assert_eq!(span, expected_seconds * 1_000_000, "{text}");
    }
}

#[test]
fn the_caret_counts_characters() {
    let rendered = parse_filter("größe )").unwrap_err().render("größe )");
    assert!(
        rendered.starts_with("syntax error at column 7")
            && rendered.ends_with("\n  größe )\n        ^")
    );
}

#[test]
fn input_past_a_limit_is_refused() {
    for (text, expected) in [
        ("(".repeat(10_000), "nested"),
        ("not ".repeat(10_000), "nested"),
        ("a ".repeat(40_000), "limit"),
        (r#"~"\w{1000}{1000}""#.to_owned(), "size limit"),
        ("~\"a\" ".repeat(17), "at most 16 regexes"),
    ] {
        assert!(
            parse_filter(&text).unwrap_err().message.contains(expected),
            "{text:.20}"
        );
    }
    assert!(
        parse_pattern(&["{a}"; 17].join(" or "))
            .unwrap_err()
            .message
            .contains("at most 16 steps")
    );
}

#[test]
fn any_text_parses_or_fails_at_a_character_boundary() {
    let tokens: Vec<&str> =
        "{|}|(|)|\"|\\|*|:|~|>=|!=| |\u{a0}|é|a|2|2s|not|and|or|then|times|within|after|>|>>|span_duration|level|trace_id|-|!|[|]|,|in|to|..|\u{301}"
            .split('|')
            .collect();
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..50_000 {
        let text: String = (0..random.random_range(0..12))
            .map(|_| *tokens.choose(&mut random).unwrap())
            .collect();
        for error in [parse_filter(&text).err(), parse_pattern(&text).err()]
            .into_iter()
            .flatten()
        {
            assert!(text.is_char_boundary(error.position), "{text}");
            assert!(error.render(&text).ends_with('^'));
        }
    }
}
