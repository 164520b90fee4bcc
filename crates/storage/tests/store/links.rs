//! Linking the IDs of several stores gives what the rule gives by brute force, with and without an index.

use crate::support::*;
use insitu_join::links::*;
use insitu_model::links::{FieldOptions, IdPresence, QueryFields};
use insitu_model::store::{LogStore, Snapshot, StepScan, Work};
use insitu_query::Micros;
use insitu_query::syntax::parse_filter;
use insitu_query::time::{HOUR, MINUTE, Window, format_utc};
use insitu_storage::IndexConfig;
use parking_lot::Mutex;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const START: Micros = 472_222 * HOUR;
const NODE_COUNT: usize = 3;
const FIELD_NAMES: [&str; 4] = ["trace_id", "request_id", "task_id", "queue_id"];

/// Its time is unique, and identifies it.
#[derive(Clone, Debug)]
struct Event {
    node: usize,
    time: Micros,
    /// By index into [`FIELD_NAMES`].
    values: [Vec<String>; 4],
}

/// An index into [`FIELD_NAMES`], and a value of that field.
type Value<'a> = (usize, &'a str);

fn format_value(field: usize, number: u64) -> String {
    let hash = (number + 1 + 1000 * field as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1 << 63;
    match field {
        // Each four trace IDs share their low half, which the first of them is alone.
        0 => match number % 4 {
            0 => format!("{hash:016x}"),
            _ => format!("{hash:016x}{}", format_value(0, number / 4 * 4)),
        },
        1 => format!("{hash:016x}{:016x}", !hash),
        // The link fields have equal values, which must not link to each other.
        _ => format!("J-{number}"),
    }
}

fn create_events(random: &mut StdRng) -> Vec<Event> {
    let mut events = Vec::new();
    let shares = [0.5, 0.4, 0.3, 0.2].map(|share| share * f64::from(random.random_bool(0.9)));
    let value_count = random.random_range(3..40);
    let max_value_count = random.random_range(1..4);
    for _ in 0..random.random_range(10..200) {
        let values = [0, 1, 2, 3].map(|field| {
            let max_count = if field == 1 { 1 } else { max_value_count };
            let count =
                random.random_range(1..=max_count) * usize::from(random.random_bool(shares[field]));
            let numbers = (0..count).map(|_| random.random_range(0..value_count));
            numbers.map(|number| format_value(field, number)).collect()
        });
        events.push((
            random.random_range(0..NODE_COUNT),
            random.random_range(0..300),
            values,
        ));
    }
    // One child with about as many parents as make a constant, which may be in two hours.
    let field = random.random_range(1..3);
    let first_minute = random.random_range(110..121);
    for index in 0..random.random_range(99..104) {
        let mut values: [Vec<String>; 4] = Default::default();
        values[0].push(format_value(0, 4 * index + 1));
        values[field].push(format_value(field, 0));
        events.push((0, first_minute + random.random_range(0..2), values));
    }
    let convert = |((node, minute, values), index): ((usize, Micros, _), Micros)| Event {
        node,
        time: START + minute * MINUTE + index,
        values,
    };
    events.into_iter().zip(0..).map(convert).collect()
}

fn write_events(events: &[Event], path: &Path) {
    let format_event = |event: &Event| {
        let fields = FIELD_NAMES.iter().zip(&event.values);
        let pairs = fields
            .flat_map(|(name, values)| values.iter().map(move |value| format!(" {name}={value}")));
        format!(
            "{} INFO handled{}\n",
            format_utc(event.time),
            String::from_iter(pairs)
        )
    };
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    write_log(
        path,
        String::from_iter(events.iter().map(format_event)).as_bytes(),
    );
}

/// The rule, by the letter.
struct BruteForce<'a> {
    /// Indexes into [`FIELD_NAMES`], the key first.
    fields: Vec<usize>,
    /// The request ID is a key where there is no trace ID.
    is_request_key: bool,
    margin: Micros,
    /// The hours in which a 128-bit ID links its low half.
    hours: RangeInclusive<Micros>,
    /// The parent, the child and the time.
    pairs: Vec<(Value<'a>, Value<'a>, Micros)>,
}

impl<'a> BruteForce<'a> {
    fn new(
        events: &'a [Event],
        fields: Vec<usize>,
        margin: Micros,
        window: Window,
    ) -> BruteForce<'a> {
        let window = window.widen(margin, margin);
        let mut rule = BruteForce {
            is_request_key: fields[0] == 0 && !fields.contains(&1),
            fields,
            margin,
            hours: window.since / HOUR..=(window.until - 1) / HOUR,
            pairs: Vec::new(),
        };
        let mut pairs_by_hour: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for event in events {
            let (parents, children) = rule.split_values(event);
            let get_low_half = |&(field, text): &Value<'a>| {
                (field == 0 && text.len() == 32).then(|| (0, &text[16..]))
            };
            for &parent in &parents {
                let low_halves = children.iter().chain([&parent]).filter_map(get_low_half);
                for child in children.iter().copied().chain(low_halves) {
                    let pairs = pairs_by_hour
                        .entry((event.node, event.time / HOUR, child))
                        .or_default();
                    pairs.push((parent, child, event.time));
                }
            }
        }
        for ((_, _, child), pairs) in pairs_by_hour {
            let parents = BTreeSet::from_iter(pairs.iter().map(|pair| pair.0));
            let is_request_id = rule.fields[0] <= 1 && child.0 <= 1;
            let max_parent_count = if is_request_id { 100 } else { 10_000 };
            if parents.len() <= max_parent_count || (rule.fields[0], child.0) == (0, 0) {
                rule.pairs.extend(pairs);
            }
        }
        rule
    }

    /// The primary values and the later ones.
    fn split_values(&self, event: &'a Event) -> (Vec<Value<'a>>, Vec<Value<'a>>) {
        let list_values = |&field: &usize| {
            let is_replaced = field == 0 && self.is_request_key && event.values[0].is_empty();
            let field = if is_replaced { 1 } else { field };
            Vec::from_iter(
                event.values[field]
                    .iter()
                    .map(|text| (field, text.as_str())),
            )
        };
        let mut lists = self
            .fields
            .iter()
            .map(list_values)
            .filter(|values| !values.is_empty());
        (lists.next().unwrap_or_default(), lists.flatten().collect())
    }

    fn resolve_value(&self, value: Value<'a>, time: Micros) -> Vec<&'a str> {
        let pairs = self.pairs.iter().filter(|(parent, child, pair_time)| {
            *child == value
                && match (parent.0, child.0) {
                    (0, 0) => self.hours.contains(&(pair_time / HOUR)),
                    _ => (pair_time - time).abs() <= self.margin,
                }
        });
        let parents = BTreeSet::from_iter(pairs.map(|pair| pair.0));
        let is_root = value.0 == self.fields[0] || self.fields[0] == 0 && value.0 == 1;
        if parents.is_empty() && is_root {
            return vec![value.1];
        }
        Vec::from_iter(
            parents
                .into_iter()
                .flat_map(|parent| self.resolve_value(parent, time)),
        )
    }

    fn list_traces(&self, event: &'a Event) -> BTreeSet<&'a str> {
        let values = self.split_values(event).0.into_iter();
        values
            .flat_map(|value| self.resolve_value(value, event.time))
            .collect()
    }
}

/// The snapshots of all nodes, and the rounds between them.
struct Fleet<'a> {
    snapshots: Vec<Arc<dyn Snapshot>>,
    context: LinkContext<'a>,
}

impl<'a> Fleet<'a> {
    fn open(
        stores: &[Arc<dyn LogStore>],
        fields: &'a Arc<QueryFields>,
        margin: Micros,
        window: Window,
        work: &Arc<Work>,
    ) -> Fleet<'a> {
        let snapshots =
            Vec::from_iter(stores.iter().map(|store| store.open_snapshot(work.clone())));
        (snapshots.iter()).for_each(|snapshot| snapshot.bind_fields(fields.clone()));
        let context = LinkContext {
            fields: &fields.ids,
            fingerprint_seed: SEED,
            margin,
            window,
            frontier: Micros::MIN,
        };
        Fleet { snapshots, context }
    }

    fn get_presence(&self) -> IdPresence {
        let window = self.context.get_pair_window();
        let presences = self
            .snapshots
            .iter()
            .map(|snapshot| snapshot.get_id_presence(window));
        presences.fold(IdPresence::default(), IdPresence::unite)
    }

    fn run_round(&self, request: &LinkRequest) -> LinkReply {
        let mut reply = LinkReply::default();
        for snapshot in &self.snapshots {
            if request.is_for_node(snapshot.get_id_presence(self.context.get_pair_window())) {
                let request = request.clone().compress();
                reply.merge(answer_request(&**snapshot, self.context, &request).unwrap());
            }
        }
        reply
    }

    /// Like [`Self::run_round`], for a caller that needs no names.
    fn run_unnamed_round(&self, request: &LinkRequest) -> LinkReply {
        let LinkRequest::Children {
            parents,
            child_ranks,
        } = request
        else {
            return self.run_round(request);
        };
        let mut reply = LinkReply::default();
        for snapshot in &self.snapshots {
            if request.is_for_node(snapshot.get_id_presence(self.context.get_pair_window())) {
                let children = (&parents[..], *child_ranks);
                reply.merge(find_children(&**snapshot, self.context, children, false).unwrap());
            }
        }
        reply
    }

    fn find_members(&self, traces: &[u64], needs_names: bool) -> Vec<Member> {
        let known_graph = LinkGraph::default();
        let fields = self.context.fields;
        let mut search = MemberSearch::new(fields, traces, self.get_presence(), &known_graph);
        while let Some(request) = search.take_request() {
            search.add_reply(match needs_names {
                true => self.run_round(&request),
                false => self.run_unnamed_round(&request),
            });
        }
        search.finish().0
    }

    /// The trace and the time of each resolved tuple of `filter`, sorted.
    fn list_tuples(&self, filter: &str) -> Vec<(u64, Micros)> {
        let steps = [StepScan {
            filter: parse_filter(filter).unwrap(),
            window: self.context.window,
        }];
        let runs = Mutex::new(Vec::new());
        for snapshot in &self.snapshots {
            snapshot.read_tuples(&steps, None, &|run| {
                runs.lock().push(run.clone());
                ControlFlow::Continue(())
            });
        }
        let runs = runs.into_inner();
        let presence = self.get_presence();
        let mut collector = KeylessCollector::new(usize::MAX);
        runs.iter().for_each(|run| collector.add_run(run));
        let ids = collector.finish().ids.unwrap().list_partition(0, 1);
        let mut search = ParentSearch::new(ids.clone(), presence.child_ranks);
        while let Some(request) = search.take_request() {
            search.add_reply(self.run_round(&request));
        }
        let mut graph = LinkGraph::default();
        let links = search.into_graph().select_links(ids.clone());
        let listed_ids = decode_ids(&encode_ids(&ids)).unwrap();
        graph.add_links(decode_links(&encode_links(links, &listed_ids), &listed_ids).unwrap());
        let mut tuples = Vec::new();
        for run in &runs {
            _ = graph.resolve_run(self.context.fields, run, |run| {
                tuples.extend(
                    run.tuples
                        .iter()
                        .map(|tuple| (tuple.fingerprint, tuple.time)),
                );
                ControlFlow::Continue(())
            });
        }
        tuples.sort_unstable();
        tuples
    }

    /// The trace and the time of each fetched line of `traces`, sorted.
    fn list_lines(&self, traces: &[u64]) -> Vec<(u64, Micros)> {
        let (fields, members) = (self.context.fields, self.find_members(traces, true));
        let lines = Mutex::new(Vec::new());
        for snapshot in &self.snapshots {
            let add_line: VisitParsedLine<'_> = &|trace, line, _| {
                lines.lock().push((trace, line.key.time));
                ControlFlow::Continue(())
            };
            visit_parsed_trace_lines(
                &**snapshot,
                fields,
                (traces, &members),
                (self.context.window, &[]),
                add_line,
            );
        }
        let mut lines = lines.into_inner();
        lines.sort_unstable();
        lines
    }
}

fn check_query(
    random: &mut StdRng,
    events: &[Event],
    fleets: &[Vec<Arc<dyn LogStore>>],
    seed: u64,
) {
    let mut links = vec![2, 3, 0, 1];
    links.truncate(random.random_range(0..5));
    links.shuffle(random);
    let key = *[0, 0, 0, 1, 2].choose(random).unwrap();
    let no_link = random.random_bool(0.2);
    let mut ranked_fields = vec![key];
    for field in (key < 2 && !no_link || key == 0 && links.contains(&1))
        .then(|| 1 - key)
        .into_iter()
        .chain(links.iter().copied())
    {
        ranked_fields.extend(Some(field).filter(|field| !ranked_fields.contains(field)));
    }
    let options = FieldOptions {
        columns: Vec::new(),
        key: Some(FIELD_NAMES[key].into()),
        links: links
            .iter()
            .map(|&field| FIELD_NAMES[field].into())
            .collect(),
        no_link,
        extracts: Vec::new(),
    };
    let fields = Arc::new(QueryFields::parse(&options).unwrap());
    let margin = *[0, 10 * MINUTE, HOUR, Micros::MAX].choose(random).unwrap();
    let window = Window {
        since: START + random.random_range(0..150) * MINUTE,
        until: START + random.random_range(150..301) * MINUTE,
    };
    let rule = BruteForce::new(events, ranked_fields, margin, window);
    let mut expected = Vec::new();
    for event in events.iter().filter(|event| window.contains(event.time)) {
        let get_fingerprint = |text: &str| {
            fields
                .ids
                .parse_id(SEED, 0, text.as_bytes())
                .unwrap()
                .fingerprint
        };
        expected.extend(
            (rule.list_traces(event).into_iter()).map(|text| (get_fingerprint(text), event.time)),
        );
    }
    expected.sort_unstable();
    let traces = BTreeSet::from_iter(expected.iter().map(|entry| entry.0));
    let traces = Vec::from_iter(traces.into_iter().filter(|_| random.random_bool(0.3)));
    let expected_lines = Vec::from_iter(
        expected
            .iter()
            .copied()
            .filter(|entry| traces.contains(&entry.0)),
    );
    for (index, stores) in fleets.iter().enumerate() {
        let fleet = Fleet::open(stores, &fields, margin, window, &Arc::default());
        let case = format!("seed {seed}, fleet {index}, {options:?}, margin {margin}");
        assert!(
            fleet.list_lines(&traces) == expected_lines,
            "lines of {case}"
        );
        assert!(
            fleet.find_members(&traces, false) == fleet.find_members(&traces, true),
            "members of {case}"
        );
        assert!(fleet.list_tuples("handled") == expected, "tuples of {case}");
    }
}

#[test]
fn random_links_equal_brute_force() {
    check_random_links(get_seed_count(12), true);
}

/// Only then the index alone gives the members.
#[test]
fn random_links_without_short_ids_equal_brute_force() {
    check_random_links(get_seed_count(6), false);
}

fn check_random_links(seed_count: u64, has_short_ids: bool) {
    for seed in 0..seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let mut events = create_events(&mut random);
        for event in events.iter_mut().filter(|_| !has_short_ids) {
            event.values[0].retain(|trace_id| trace_id.len() > 16);
        }
        let root = tempfile::tempdir().unwrap();
        let mut fleets = [Vec::new(), Vec::new()];
        for node in 0..NODE_COUNT {
            let logs = root.path().join(format!("logs-{node}"));
            let own_events =
                Vec::from_iter(events.iter().filter(|event| event.node == node).cloned());
            let (older, newer) = own_events.split_at(own_events.len() / 2);
            write_events(older, &logs.join("old.log.1.gz"));
            write_events(newer, &logs.join("app.log"));
            fleets[0].push(open_scanning(&logs));
            fleets[1].push(open_indexed(
                &logs,
                create_index_config(&root.path().join(format!("index-{node}"))),
            ));
        }
        (0..25).for_each(|_| check_query(&mut random, &events, &fleets, seed));
    }
}

#[test]
fn request_ids_link_without_a_scan() {
    const REQUEST_COUNT: u64 = 40_000;
    let root = tempfile::tempdir().unwrap();
    let create_store = |name: &str, has_trace_id: bool| {
        let create_event = |number: u64| Event {
            node: 0,
            time: START + number as Micros * 1_000 + Micros::from(has_trace_id),
            values: [
                Vec::from_iter(has_trace_id.then(|| format_value(0, 4 * number + 1))),
                vec![format_value(1, number)],
                Vec::new(),
                Vec::new(),
            ],
        };
        let logs = root.path().join(name);
        write_events(
            &Vec::from_iter((0..REQUEST_COUNT).map(create_event)),
            &logs.join("app.log"),
        );
        // The rate limit makes builds small, so that this index is the result of merges.
        let index = IndexConfig {
            backfill_bytes_per_second: Some(2 << 20),
            ..create_index_config(&root.path().join(format!("{name}-index")))
        };
        open_indexed(&logs, index)
    };
    let stores = [create_store("proxy", false), create_store("backend", true)];
    let fields = Arc::default();
    let work = Arc::new(Work::default());
    let fleet = Fleet::open(&stores, &fields, HOUR, Window::ALL, &work);
    let opening_bytes = work.log_bytes_read.load(Relaxed);

    let tuples = fleet.list_tuples("handled");
    let traces = BTreeSet::from_iter(tuples.iter().map(|tuple| tuple.0));
    assert_eq!(
        (tuples.len() as u64, traces.len() as u64),
        (2 * REQUEST_COUNT, REQUEST_COUNT)
    );
    let members = fleet.find_members(&Vec::from_iter(traces), false);
    assert_eq!(members.len() as u64, REQUEST_COUNT);
    assert_eq!(work.log_bytes_read.load(Relaxed), opening_bytes);

    assert_eq!(fleet.list_lines(&[tuples[0].0]), tuples[..2]);
    assert!(work.log_bytes_read.load(Relaxed) < opening_bytes + 1_000);
}
