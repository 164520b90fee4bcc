//! Generated requests behind a proxy, whose line is parsed from text, and with work that outlasts them.

use super::generator::{Request, get_true_span};
use super::{REQUEST_COUNT, check_duration, check_verdict, find_verdict};
use insitu_formats::{EventReader, Format, FormatConfig, ReadState};
use insitu_model::record::{ContentFields, Line};
use insitu_model::timeline::{find_logged_duration, get_event_resolution, stitch_timeline};
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND};
use rand::prelude::*;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

static FORMAT: LazyLock<Arc<Format>> =
    LazyLock::new(|| Arc::new(Format::new(&FormatConfig::default()).unwrap()));
const WRITER_COUNT: u64 = 8;

fn format_time(time: Micros, layout: &str) -> String {
    (jiff::Timestamp::from_microsecond(time)
        .unwrap()
        .strftime(layout))
    .to_string()
}

/// The access line of a request from `start` to `end`. A container's runtime receives it at `flush_time`.
fn format_access_line(writer: u64, (start, end): (Micros, Micros), flush_time: Micros) -> String {
    let format_combined = |time, duration: String| {
        let time = format_time(time, "%d/%b/%Y:%H:%M:%S +0000");
        format!(r#"192.0.2.7 - - [{time}] "GET / HTTP/1.1" 502 5 "-" "curl" {duration}"#)
    };
    let (length, precise_start) = (end - start, format_time(start, "%FT%T%.3fZ"));
    let milliseconds = length / MILLISECOND;
    let envoy = format!(
        r#"[{precise_start}] "GET / HTTP/1.1" 502 - 0 5 {milliseconds} - "-" "curl" "-" "shop" "-""#
    );
    let nginx = format_combined(end, format!("rt={:.3}", length as f64 / 1e6));
    let header = format_time(flush_time, "%FT%T%.6fZ stdout F");
    match writer {
        0 => envoy,
        1 => format!("{header} {envoy}"),
        2 => format!(
            r#"{header} {{"start_time":"{precise_start}","response_code":502,"response_flags":"-","duration":{milliseconds}}}"#
        ),
        3 => nginx,
        4 => format!("{header} {nginx}"),
        // Apache, gunicorn, and Apache with a layout of JSON.
        5 => format_combined(start, format!("duration_us={length}")),
        6 => format_combined(end, format!("duration_us={length}")),
        _ => format!(r#"{{"time":"{precise_start}","status":502,"duration_us":{length}}}"#),
    }
}

/// A line of a further span of `request`, on `node`.
fn parse_line(request: &Request, node: usize, text: &str) -> Line {
    let mut line = request.list_lines().swap_remove(0);
    line.stream = request.spans.len() as u32;
    line.key.id.generation = line.stream.into();
    (line.key.node, line.level) = (node.to_string().into(), None);
    line.content = ContentFields::default().into();
    let mut reader = EventReader::new(FORMAT.clone(), 0, ReadState::default());
    reader.read(text.as_bytes(), true, |event| {
        (line.key.time, line.resolution) = (event.time, get_event_resolution(event));
        line.duration = find_logged_duration(event);
        ControlFlow::Continue(())
    });
    line
}

/// Bugs 1734, 1735 and 1941.
#[test]
fn an_access_line_counts_at_the_end_of_its_request() {
    for seed in 0..REQUEST_COUNT / 5 {
        let (request, rng) = (Request::generate(seed), &mut StdRng::seed_from_u64(!seed));
        let (root, writer, node) = (
            &request.spans[0],
            seed % WRITER_COUNT,
            rng.random_range(0..2),
        );
        let start = root.start - rng.random_range(1..300) * MILLISECOND;
        let end = root.end + rng.random_range(2..300) * MILLISECOND;
        let offset = request.offsets[node];
        let flush_time = end + offset + rng.random_range(1_100 * MILLISECOND..10 * SECOND);
        let text = format_access_line(writer, (start + offset, end + offset), flush_time);
        let mut lines = request.list_lines();
        lines.push(parse_line(&request, node, &text));
        let is_exact = request.is_precise() && request.offsets.iter().all(|it| *it == 0);
        let is_decided = check_duration(&request, &lines, (0, "and "), end - start);
        assert!(is_decided || !is_exact, "{text} in {request:?}");

        let (clocks, proxy) = (request.get_clocks(), request.spans.len());
        let last_lines = Vec::from_iter(lines.iter().rfind(|it| get_true_span(it) == 0).cloned());
        let last_lines = [last_lines, vec![lines[lines.len() - 1].clone()]].concat();
        let distance = (end - root.end) / MILLISECOND;
        for (pattern, is_true) in [
            ("{a} then {b}".to_owned(), true),
            ("{b} then {a}".to_owned(), false),
            (format!("{{a}} then {{b}} within {}ms", distance + 2), true),
            (format!("{{a}} then {{b}} within {}ms", distance - 2), false),
        ] {
            let steps = if pattern.starts_with("{a}") {
                [0, proxy]
            } else {
                [proxy, 0]
            };
            let verdict = find_verdict(&last_lines, &clocks, &pattern, &steps);
            let is_decided = check_verdict(verdict, is_true, &|| {
                format!("{pattern}: {text} in {request:?}")
            });
            let is_separated = is_exact
                && writer < 3
                && node == root.node
                && end - root.end > (end - start) / 4 + 2 * MILLISECOND;
            assert!(
                is_decided || !is_separated || pattern.contains("within"),
                "{pattern}: {text} in {request:?}"
            );
        }

        if is_exact && (root.logs_start || root.states_duration) {
            let get_clock = |node: &str, time| clocks.get_node_clock(node.parse().ok(), time);
            let (_, spans) = stitch_timeline(lines, &get_clock);
            let ends = spans
                .iter()
                .map(|span| span.offset + span.duration.unwrap_or(0));
            assert!(
                ends.max().unwrap() < end - start + SECOND,
                "{text} in {request:?}"
            );
        }
    }
}

/// Bugs 2083 and 2085. A clock error can hide work only if it moves that work among the events of the request.
#[test]
fn later_work_counts_in_the_duration() {
    for seed in 0..REQUEST_COUNT / 5 {
        let (request, rng) = (Request::generate(seed), &mut StdRng::seed_from_u64(!seed));
        let (root, node) = (&request.spans[0], rng.random_range(0..2));
        let logged_end = root.end + request.offsets[root.node];
        let time = logged_end + rng.random_range(20..900) * MILLISECOND;
        let layout = *["%FT%TZ", "%FT%T%.3fZ"].choose(rng).unwrap();
        let text = format!(
            "time={} level=info msg=sent status=200 duration_ms={}",
            format_time(time, layout),
            rng.random_range(0..20)
        );
        let mut lines = request.list_lines();
        lines.push(parse_line(&request, node, &text));
        let end = root.end.max(time - request.offsets[node]);
        if request.is_precise() && (root.logs_start || root.states_duration) && end > root.end {
            let start = root.start.min(end - 20 * MILLISECOND);
            let has_one_offset = (request.spans.iter())
                .all(|it| request.offsets[it.node] == request.offsets[root.node]);
            if has_one_offset || request.is_measured {
                check_duration(&request, &lines, (0, "and "), end - start);
            }
        }
    }
}
