//! Real logs with no configuration: the known facts of each sample hold, and answers equal the reference.

use crate::support::{ALL_TIME, Fixture, find_sample, share_machine};
use insitu_testkit::Query;
use insitu_testkit::answer::{Line, Trace};
use insitu_testkit::time::parse_time;
use std::collections::HashSet;

fn count_distinct(trace: &Trace, get_field: fn(&Line) -> &String) -> usize {
    trace
        .events
        .iter()
        .map(get_field)
        .collect::<HashSet<_>>()
        .len()
}

fn count_results(fixture: &Fixture, query: Query) -> u64 {
    fixture.check_query(&query).summary.count.total
}

/// Runs `check` at once, when agents may still be scanning, and again from the index.
fn check_sample(name: &str, check: impl Fn(&Fixture)) {
    let Some(logs) = find_sample(name) else {
        return;
    };
    let _machine = share_machine();
    let fixture = Fixture::start(&logs);
    check(&fixture);
    fixture.cluster.client.wait_until_indexed().unwrap();
    check(&fixture);
}

#[test]
fn train_ticket_has_one_failed_booking() {
    let pattern = "({service:ts-basic-service level:error} times 2 within 2s) \
                   then {service:ts-preserve-service level:error}";
    let january =
        parse_time("2023-01-01T00:00:00Z").unwrap()..parse_time("2023-02-01T00:00:00Z").unwrap();
    check_sample("train-ticket", |fixture| {
        let answer = fixture.check_query(&Query::traces(pattern, january.clone()));
        let [trace] = answer.traces.as_slice() else {
            panic!("{} traces", answer.traces.len())
        };
        assert_eq!(trace.trace_id, "9600fe465c00935f57a58c6040289a15");
        assert_eq!(trace.events.len(), 86);
        assert_eq!(count_distinct(trace, |line| &line.service), 13);
        assert_eq!(count_distinct(trace, |line| &line.node), 7);
        for line in &trace.events {
            let content = std::fs::read(&line.path).unwrap();
            let on_disk = content[line.offset as usize..]
                .split(|&byte| byte == b'\n')
                .next();
            assert_eq!(on_disk, line.text.as_deref().map(str::as_bytes));
        }
        assert_eq!(
            count_results(fixture, Query::search("*", ALL_TIME).with_limit(None)),
            8_708
        );
        assert_eq!(count_results(fixture, Query::traces("{*}", ALL_TIME)), 258);
        assert_eq!(
            count_results(fixture, Query::traces("{level:error}", ALL_TIME)),
            56
        );
    });
}

#[test]
fn online_boutique_has_eight_charges() {
    check_sample("online-boutique", |fixture| {
        assert_eq!(count_results(fixture, Query::search("*", ALL_TIME)), 12_058);
        assert_eq!(
            count_results(fixture, Query::traces("{*}", ALL_TIME).with_limit(None)),
            247
        );
        let charges = fixture.check_query(&Query::traces(
            r#"{service:payment* "Transaction processed"}"#,
            ALL_TIME,
        ));
        assert_eq!(
            (charges.traces.len(), charges.get_all_lines().count()),
            (8, 636)
        );
        let checkout =
            fixture.check_query(&Query::trace("54de0079cdcd169c7af8fb78ec5bc3dc", ALL_TIME));
        assert_eq!(checkout.traces[0].events.len(), 79);
        assert_eq!(count_distinct(&checkout.traces[0], |line| &line.service), 9);
    });
}

#[test]
fn openstack_requests_span_processes() {
    check_sample("openstack/run-12", |fixture| {
        let request = fixture.check_query(&Query::trace(
            "req-022f2e61-b641-42c6-af94-490d95045ad8",
            ALL_TIME,
        ));
        assert_eq!(count_distinct(&request.traces[0], |line| &line.service), 4);
        assert!(
            count_results(
                fixture,
                Query::traces("{service:nova-api} then {level:error}", ALL_TIME)
            ) > 0
        );
        fixture.check_query(&Query::search("*", ALL_TIME).with_limit(None));
    });
}

#[test]
fn kafka_records_span_rotated_files() {
    check_sample("kafka-cluster", |fixture| {
        assert_eq!(
            count_results(fixture, Query::search("*", ALL_TIME).with_limit(None)),
            22_105
        );
        assert_eq!(
            count_results(fixture, Query::search("level:error", ALL_TIME)),
            145
        );
        assert!(
            count_results(
                fixture,
                Query::search("service:controller *exception*", ALL_TIME)
            ) > 0
        );
    });
}
