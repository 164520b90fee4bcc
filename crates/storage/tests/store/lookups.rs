//! Repeated lookups by ID are answered from memory, and find the events and the pairs that were written.

use crate::support::*;
use insitu_formats::fingerprint_trace_id;
use insitu_model::store::{Snapshot, Work};
use insitu_query::Micros;
use insitu_query::ids::{Id, IdField, IdFields, KEY_RANK};
use insitu_query::time::{HOUR, Window, format_utc};
use insitu_storage::{IndexConfig, open_store};
use parking_lot::Mutex;
use rand::prelude::*;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const START: Micros = 472_222 * HOUR;

/// Its index in the log decides its time.
#[derive(Clone, Copy)]
struct Event {
    trace: Option<u64>,
    request: Option<u64>,
}

fn format_id(number: u64) -> String {
    let hash = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1 << 63;
    format!("{hash:016x}{:016x}", !hash)
}

fn get_fingerprint(number: u64) -> u64 {
    fingerprint_trace_id(SEED, format_id(number).as_bytes()).unwrap()
}

fn get_time(index: usize) -> Micros {
    START + index as Micros * 1_000
}

/// Trace IDs have even numbers and request IDs odd ones. Most are near the event's index, and some occur anywhere.
fn create_events(event_count: u64, random: &mut StdRng) -> Vec<Event> {
    let create_event = |index: u64| {
        let mut draw_number = |share| {
            let number = match random.random_bool(0.9) {
                true => index / 4 + random.random_range(0..8),
                false => random.random_range(0..event_count / 4),
            };
            random.random_bool(share).then_some(2 * number)
        };
        Event {
            trace: draw_number(0.8),
            request: draw_number(0.4).map(|number| number + 1),
        }
    };
    (0..event_count).map(create_event).collect()
}

fn format_log(events: &[Event]) -> Vec<u8> {
    let format_event = |(index, event): (usize, &Event)| {
        let format_field = |name, number: Option<u64>| {
            number.map_or(String::new(), |it| format!(" {name}={}", format_id(it)))
        };
        format!(
            "{} INFO handled{}{}\n",
            format_utc(get_time(index)),
            format_field("trace_id", event.trace),
            format_field("request_id", event.request),
        )
    };
    String::from_iter(events.iter().enumerate().map(format_event)).into_bytes()
}

/// Looks up the events and the pairs of the IDs with `numbers`.
fn check_lookups(snapshot: &dyn Snapshot, events: &[Event], numbers: &[u64]) {
    let request_rank = IdFields::default().find_rank(&IdField::Request).unwrap();
    let is_listed = |number: Option<u64>| number.is_some_and(|it| numbers.contains(&it));
    let create_id = |&number: &u64| Id {
        rank: [KEY_RANK, request_rank][number as usize % 2],
        fingerprint: get_fingerprint(number),
    };
    let ids = Vec::from_iter(numbers.iter().map(create_id));

    let times = Mutex::new(Vec::new());
    snapshot.visit_events(&ids, Window::ALL, &[], &|event| {
        times.lock().push(event.time);
        ControlFlow::Continue(())
    });
    let mut times = times.into_inner();
    times.sort_unstable();
    let has_primary_id = |&index: &usize| is_listed(events[index].trace.or(events[index].request));
    let expected = (0..events.len()).filter(has_primary_id).map(get_time);
    assert_eq!(times, Vec::from_iter(expected), "{numbers:?}");

    let children = Vec::from_iter(ids.iter().map(|id| id.fingerprint));
    let pairs = Mutex::new(Vec::new());
    snapshot.visit_pairs(request_rank, Some(&children), Window::ALL, &|found| {
        pairs
            .lock()
            .extend((found.iter()).map(|pair| (pair.time, pair.parent, pair.child)));
    });
    let mut pairs = pairs.into_inner();
    pairs.sort_unstable();
    let create_pair = |(index, event): (usize, &Event)| {
        let request = event.request.filter(|&it| is_listed(Some(it)))?;
        let parent = create_id(&event.trace?);
        Some((get_time(index), parent, create_id(&request)))
    };
    let expected = events.iter().enumerate().filter_map(create_pair);
    assert_eq!(pairs, Vec::from_iter(expected), "{numbers:?}");
}

fn draw_numbers(count: usize, range: Range<u64>, random: &mut StdRng) -> Vec<u64> {
    Vec::from_iter((0..count).map(|_| random.random_range(range.clone())))
}

#[test]
fn repeated_lookups_of_other_ids_stop_reading_the_index() {
    const EVENT_COUNT: u64 = 24_000;
    let mut random = StdRng::seed_from_u64(1);
    let [logs, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let events = create_events(EVENT_COUNT, &mut random);
    write_log(&logs.path().join("app.log"), &format_log(&events));
    let store = open_indexed(logs.path(), create_index_config(directory.path()));
    let mut count_index_bytes = || {
        let work = Arc::new(Work::default());
        let numbers = draw_numbers(100, 0..EVENT_COUNT * 3 / 5, &mut random);
        check_lookups(&*store.open_snapshot(work.clone()), &events, &numbers);
        work.index_bytes_read.load(Relaxed)
    };
    assert!(count_index_bytes() > 0);
    // The indexer's next pass loads the directory.
    wait_until(|| count_index_bytes() == 0);
    (0..10).for_each(|_| _ = count_index_bytes());
}

#[test]
fn lookups_of_one_snapshot_find_the_last_events_of_a_tail() {
    let mut random = StdRng::seed_from_u64(2);
    // A short tail has no pieces, and a long one ends with a frame that no piece has.
    for event_count in [4, 40, 150, 400, 4_000] {
        let [logs, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let index = IndexConfig {
            min_free_bytes: 1 << 60,
            ..create_index_config(directory.path())
        };
        let store = open_store(create_config(logs.path(), Some(index))).unwrap();
        let events = create_events(event_count, &mut random);
        std::fs::write(logs.path().join("app.log"), format_log(&events)).unwrap();
        let snapshot = store.open_snapshot(Arc::default());
        let last_numbers = (event_count / 2).saturating_sub(4)..event_count / 2 + 16;
        for number in last_numbers {
            check_lookups(&*snapshot, &events, &[number]);
        }
    }
}
