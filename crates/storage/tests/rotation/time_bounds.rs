//! The bounds on the true time of an event without a timestamp.

use crate::support::{MIDNIGHT, Node, append, compress_gzip, search_lines, set_modified};
use insitu_model::record::Line;
use insitu_query::Micros;
use insitu_query::time::{DAY, MILLISECOND, SECOND, Window};
use rand::prelude::*;
use std::ops::Range;

fn get_bounds(line: &Line) -> Range<Micros> {
    line.key.time - line.resolution.get_max_lead()..line.key.time + line.resolution.get_max_delay()
}

/// The lines with `step`, which are equal with and without an index. Each has its true time last.
fn list_checked_lines(node: &mut Node) -> Vec<Line> {
    let (_, lines) = search_lines(&*node.open_snapshot(), "step", Window::ALL);
    node.wait_until_indexed();
    let (_, indexed_lines) = search_lines(&*node.open_snapshot(), "step", Window::ALL);
    assert!(
        lines
            .iter()
            .map(get_bounds)
            .eq(indexed_lines.iter().map(get_bounds))
    );
    for line in &lines {
        let text = str::from_utf8(line.content.get_text()).unwrap();
        let time: Micros = text.rsplit('=').next().unwrap().parse().unwrap();
        assert!(
            get_bounds(line).contains(&time),
            "{text}: {:?}",
            get_bounds(line)
        );
    }
    lines
}

#[test]
fn the_next_timestamp_bounds_a_line_that_the_agent_did_not_see_arrive() {
    for (name, form) in [
        ("a.log", "%FT%TZ"),
        ("a.log", "%FT%T%.3fZ"),
        ("a.log.1.gz", "%FT%TZ"),
    ] {
        let random = &mut StdRng::seed_from_u64(1);
        let (mut log, mut time, mut distances) = (String::new(), MIDNIGHT, Vec::new());
        for _ in 0..20_000 {
            let timestamp = jiff::Timestamp::from_microsecond(time)
                .unwrap()
                .strftime(form);
            log += &format!("time={timestamp} level=info msg=started\n");
            let max_step = if random.random_ratio(1, 500) {
                600_000
            } else {
                5
            };
            let start = time;
            for _ in 0..3 {
                time += random.random_range(0..max_step) * MILLISECOND;
                log += &format!("level=info msg=step written={time}\n");
            }
            distances.extend([time - start; 3]);
        }
        let mut node = Node::new(true);
        let bytes = match name.ends_with(".gz") {
            true => compress_gzip(log.as_bytes()),
            false => log.into_bytes(),
        };
        append(&node.get_log_path(name), &bytes);
        set_modified(&node.get_log_path(name), time);
        let lines = list_checked_lines(&mut node);
        assert_eq!(lines.len(), distances.len());
        for (line, distance) in lines.iter().zip(distances) {
            let max_delay = (2 * distance + 3 * SECOND).max(11 * SECOND);
            assert!(
                line.resolution.get_max_delay() <= max_delay,
                "{name}: {line:?}"
            );
        }
    }
}

#[test]
fn the_listings_bound_a_line_that_has_its_write_time() {
    let mut node = Node::new(true);
    let path = node.get_log_path("a.log");
    for seconds in [[-86_400, 0], [1, 2], [30, 100]] {
        node.close_store();
        for time in seconds.map(|second| MIDNIGHT + second * SECOND) {
            append(
                &path,
                format!("level=info msg=step written={time}\n").as_bytes(),
            );
            set_modified(&path, time);
        }
        node.wait_until_indexed();
    }
    let lines = list_checked_lines(&mut node);
    let leads = Vec::from_iter(lines.iter().map(|line| line.resolution.get_max_lead()));
    assert!(leads[..2].iter().all(|&lead| lead > 10_000 * DAY));
    assert_eq!(leads[2..], [2500 * MILLISECOND, 0, 160 * SECOND, 0]);
}
