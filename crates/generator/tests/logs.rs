//! Holds the written logs, the per-stream cursors and the fleet-wide model to one sequence of events.

use insitu_generator::{
    Event, Fleet, FleetConfig, INCIDENT_ORDER, Level, LogWriter, Manifest, Micros, Renderer,
    Rotation, SECOND, StreamCursor, Variant, get_current_time,
};
use std::collections::HashSet;
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

const START: Micros = 1_800_000_000 * SECOND;

fn create_fleet(node_count: usize, gigabytes_per_day: f64, variants: &[Variant]) -> Fleet {
    let variants = variants.to_vec();
    Fleet::new(FleetConfig {
        node_count,
        gigabytes_per_day,
        variants,
        ..FleetConfig::default()
    })
    .unwrap()
}

fn render_stream(fleet: &Fleet, stream: usize, window: Range<Micros>) -> String {
    let mut log = Vec::new();
    StreamCursor::new(fleet, stream, window.start).append_until(window.end, &mut log);
    String::from_utf8(log).unwrap()
}

fn render_fleet(fleet: &Fleet, window: Range<Micros>) -> String {
    (0..fleet.streams.len())
        .map(|stream| render_stream(fleet, stream, window.clone()))
        .collect()
}

fn list_model_events(fleet: &Fleet, window: Range<Micros>) -> Vec<Event> {
    let mut events = Vec::new();
    for flow in 0..fleet.flows.len() {
        for request in fleet
            .list_start_seconds(flow, window.clone())
            .flat_map(|second| fleet.list_requests(flow, second))
        {
            events.extend(
                fleet
                    .list_events(&request)
                    .filter(|event| window.contains(&event.clock_time)),
            );
        }
    }
    events.sort();
    events
}

/// The names and the concatenated content of a stream's files, oldest first.
fn read_stream(fleet: &Fleet, directory: &Path, stream: usize) -> (Vec<String>, String) {
    let stream = &fleet.streams[stream];
    let node_directory = directory.join(&fleet.nodes[stream.node].name);
    let mut names: Vec<String> = std::fs::read_dir(&node_directory)
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap())
        .filter(|name| name.starts_with(&format!("{}.log", stream.service)))
        .collect();
    names.sort();
    names.rotate_left(1);
    let mut content = String::new();
    for name in &names {
        let file = std::fs::File::open(node_directory.join(name)).unwrap();
        let mut reader: Box<dyn Read> = if name.ends_with(".gz") {
            Box::new(flate2::read::GzDecoder::new(file))
        } else {
            Box::new(file)
        };
        reader.read_to_string(&mut content).unwrap();
    }
    (names, content)
}

#[test]
fn cursors_and_model_agree() {
    let tidy = vec![Variant::HotTrace, Variant::Burst];
    let realistic = vec![Variant::Realistic, Variant::Proxy];
    for (node_count, gigabytes_per_day, variants) in [
        (1, 2.0, &tidy),
        (8, 2.0, &tidy),
        (24, 1.0, &tidy),
        (320, 0.05, &tidy),
        (8, 2.0, &realistic),
        (24, 1.0, &realistic),
    ] {
        let config = FleetConfig {
            node_count,
            gigabytes_per_day,
            failure_scale: 50.0,
            incident_start: Some(START - 59 * SECOND),
            variants: variants.clone(),
            ..FleetConfig::default()
        };
        let fleet = Fleet::new(config).unwrap();
        let window = START - 4_123_456..START + 6 * SECOND;
        let mut expected = vec![Vec::new(); fleet.streams.len()];
        let mut renderer = Renderer::new(&fleet);
        for event in list_model_events(&fleet, window.clone()) {
            renderer.append_event(&event, &mut expected[event.stream as usize]);
        }
        assert!(!expected[0].is_empty());
        for (stream, expected) in expected.iter().enumerate() {
            let actual = render_stream(&fleet, stream, window.clone());
            assert!(
                actual.as_bytes() == expected,
                "stream {stream} of {node_count} nodes differs"
            );
        }
    }
}

#[test]
fn seed_determines_the_logs() {
    let render = |seed| {
        let fleet = Fleet::new(FleetConfig {
            seed,
            node_count: 8,
            ..FleetConfig::default()
        })
        .unwrap();
        render_stream(&fleet, 0, START..START + SECOND)
    };
    assert!(render(1) == render(1));
    assert!(render(1) != render(2));
}

#[test]
fn volume_is_near_the_configured_one() {
    let variants = [
        Variant::JsonOnly,
        Variant::OneLinePerSpan,
        Variant::ShortLines,
        Variant::LongLines,
        Variant::ManyTemplates,
        Variant::Realistic,
    ];
    for variant in variants {
        let byte_count = render_fleet(
            &create_fleet(12, 0.1, &[variant]),
            START..START + 864 * SECOND,
        )
        .len();
        assert!(
            (10_000_000..14_000_000).contains(&byte_count),
            "{variant:?} wrote {byte_count} bytes"
        );
    }
}

#[test]
fn json_formats_are_valid() {
    let log = render_fleet(
        &create_fleet(24, 1.0, &[Variant::LongLines, Variant::Realistic]),
        START..START + 20 * SECOND,
    );
    let json_lines: Vec<&str> = log.lines().filter(|line| line.starts_with('{')).collect();
    for prefix in ["{\"ts\"", "{\"level\"", "{\"@timestamp\"", "{\"log\""] {
        assert!(
            json_lines.iter().any(|line| line.starts_with(prefix)),
            "no line starts with {prefix}"
        );
    }
    for line in json_lines {
        serde_json::from_str::<serde_json::Value>(line).unwrap();
    }
}

#[test]
fn realistic_logs_have_thousands_of_templates_and_gain_more() {
    let fleet = create_fleet(8, 40.0, &[Variant::Realistic]);
    let stream = fleet
        .streams
        .iter()
        .position(|stream| stream.service == "checkout")
        .unwrap();
    // Each statement template starts with one of about 30,000 class names.
    let collect_classes = |since: Micros| -> HashSet<String> {
        let log = render_stream(&fleet, stream, since..since + 180 * SECOND);
        let messages = log.split("\"msg\":\"").skip(1);
        let first_words = messages.filter_map(|message| message.split(' ').next());
        first_words
            .filter(|word| word.ends_with(':'))
            .map(str::to_owned)
            .collect()
    };
    let classes = collect_classes(START);
    assert!((3_000..5_000).contains(&classes.len()), "{}", classes.len());
    let count_new_classes = |since| collect_classes(since).difference(&classes).count();
    assert!(
        count_new_classes(START + 3_600 * SECOND) > count_new_classes(START + 180 * SECOND) + 150
    );
}

#[test]
fn realistic_logs_have_wide_events_and_sidecars() {
    let fleet = create_fleet(8, 40.0, &[Variant::Realistic]);
    let log = render_fleet(&fleet, START..START + 5 * SECOND);
    let wide_line = log.lines().find(|line| line.contains("checkout completed"));
    let wide_event: serde_json::Value = serde_json::from_str(wide_line.unwrap()).unwrap();
    assert!(wide_event.as_object().unwrap().len() > 35);
    assert!(wide_event["user_id"].is_u64());
    for text in [
        " - - [15/Jan/2027:08:00:01 +0000] \"GET /",
        " LOG:  duration: ",
        "FOR UPDATE",
        "deadlock detected",
    ] {
        assert!(log.contains(text), "no line has {text}");
    }
}

#[test]
fn thousand_nodes_have_the_fleet_workload() {
    let fleet = create_fleet(1_000, 40.0, &[]);
    assert_eq!(fleet.streams.len(), 1_000);
    assert_eq!(
        fleet
            .nodes
            .iter()
            .map(|node| &node.name)
            .collect::<HashSet<_>>()
            .len(),
        1_000
    );
    assert_eq!(
        fleet
            .streams
            .iter()
            .map(|stream| stream.service)
            .collect::<HashSet<_>>()
            .len(),
        70
    );
    let count_hourly_events = |level: Level, message: &str| -> usize {
        let count_flow_events = |(index, flow): (usize, &insitu_generator::Flow)| {
            let lines = flow.lines.iter().filter(|line| {
                line.template.level == level && line.template.message.starts_with(message)
            });
            lines.count()
                * (0..3_600)
                    .map(|second| fleet.list_requests(index, second).len())
                    .sum::<usize>()
        };
        fleet.flows.iter().enumerate().map(count_flow_events).sum()
    };
    assert!((100_000..120_000).contains(&count_hourly_events(Level::Warn, "retrying charge")));
    assert!((17_000..22_000).contains(&count_hourly_events(Level::Error, "checkout failed")));
    assert!(
        (90_000_000..150_000_000).contains(&count_hourly_events(Level::Info, "request received"))
    );

    let wide_flow = fleet
        .flows
        .iter()
        .position(|flow| flow.spans.len() > 300)
        .unwrap();
    let request = (0..)
        .find_map(|second| fleet.list_requests(wide_flow, second).next())
        .unwrap();
    let nodes: HashSet<usize> = fleet
        .list_events(&request)
        .map(|event| fleet.get_stream(&event).node)
        .collect();
    assert!(nodes.len() >= 300);
}

#[test]
fn order_numbers_are_unique() {
    let config = FleetConfig {
        node_count: 8,
        gigabytes_per_day: 2.0,
        incident_start: Some(START),
        ..FleetConfig::default()
    };
    let log = render_fleet(&Fleet::new(config).unwrap(), START..START + 90 * SECOND);
    let orders: Vec<&str> = log
        .split("for order ")
        .skip(1)
        .map(|rest| rest.split('"').next().unwrap())
        .collect();
    assert!(orders.contains(&INCIDENT_ORDER));
    assert_eq!(orders.iter().collect::<HashSet<_>>().len(), orders.len());
}

#[test]
fn history_is_rotated_and_never_overwritten() {
    let fleet = create_fleet(8, 1.0, &[]);
    let directory = tempfile::tempdir().unwrap();
    let rotation = Rotation {
        interval_seconds: 10,
        ..Rotation::default()
    };
    let writer = LogWriter {
        nodes: 0..1,
        rotation,
        ..LogWriter::new(&fleet, directory.path())
    };
    let window = START + 5 * SECOND..START + 30 * SECOND;
    let byte_count = writer.write_history(window.clone()).unwrap();
    assert!(
        writer
            .write_history(window.clone())
            .unwrap_err()
            .to_string()
            .contains("exists")
    );

    let (names, content) = read_stream(&fleet, directory.path(), 0);
    assert_eq!(
        names,
        [
            "gateway.log-1800000010.gz",
            "gateway.log-1800000020",
            "gateway.log"
        ]
    );
    assert_eq!(byte_count, content.len() as u64);
    assert!(content == render_stream(&fleet, 0, window.clone()));
    let expected = Manifest {
        config: fleet.config.clone(),
        since: window.start,
        until: window.end,
        byte_count,
    };
    assert_eq!(Manifest::load(directory.path()).unwrap(), expected);
}

#[test]
fn live_traffic_continues_the_history() {
    let fleet = create_fleet(8, 1.0, &[]);
    let directory = tempfile::tempdir().unwrap();
    let rotation = Rotation {
        interval_seconds: 2,
        ..Rotation::default()
    };
    let writer = LogWriter {
        nodes: 0..1,
        rotation,
        ..LogWriter::new(&fleet, directory.path())
    };
    let end_second = get_current_time() / SECOND / 2 * 2 - 2;
    let since = (end_second - 10) * SECOND;
    writer.write_history(since..since + 3 * SECOND).unwrap();

    let is_stopped = AtomicBool::new(false);
    let last_rotated_path = directory
        .path()
        .join(format!("gateway-1/gateway.log-{end_second}"));
    std::thread::scope(|scope| {
        scope.spawn(|| writer.write_live(since + 3 * SECOND, &is_stopped).unwrap());
        let deadline = Instant::now() + Duration::from_secs(60);
        while !last_rotated_path.exists()
            && !last_rotated_path.with_added_extension("gz").exists()
            && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_millis(10));
        }
        is_stopped.store(true, Ordering::Relaxed);
    });

    let (names, content) = read_stream(&fleet, directory.path(), 0);
    assert_eq!(
        names.iter().filter(|name| !name.ends_with(".gz")).count(),
        2,
        "{names:?}"
    );
    assert!(content.starts_with(&render_stream(&fleet, 0, since..end_second * SECOND)));
    assert!(render_stream(&fleet, 0, since..get_current_time() + SECOND).starts_with(&content));
}

#[test]
fn invalid_parameters_are_named() {
    let error = Fleet::new(FleetConfig {
        node_count: 0,
        ..FleetConfig::default()
    })
    .err()
    .unwrap();
    assert_eq!(error.to_string(), "nodes is 0, but must be from 1 to 10000");
    assert!(
        Fleet::new(FleetConfig {
            gigabytes_per_day: f64::NAN,
            ..FleetConfig::default()
        })
        .is_err()
    );
}

#[test]
fn thinning_keeps_each_request_with_two_retries() {
    let fleet = create_fleet(8, 40.0, &[]);
    let stream = fleet
        .streams
        .iter()
        .position(|stream| stream.service == "payment")
        .unwrap();
    let window = START..START + 20 * SECOND;
    let full_log = render_stream(&fleet, stream, window.clone());
    let mut thin_log = Vec::new();
    StreamCursor::new(&fleet, stream, window.start)
        .with_thinning(10.try_into().unwrap())
        .append_until(window.end, &mut thin_log);
    let thin_log = String::from_utf8(thin_log).unwrap();
    assert!(thin_log.len() * 5 < full_log.len());
    let thin_lines: HashSet<&str> = thin_log.lines().collect();
    assert!(thin_lines.is_subset(&full_log.lines().collect()));

    let mut checked_count = 0;
    for (index, flow) in fleet.flows.iter().enumerate() {
        let retries = flow
            .lines
            .iter()
            .filter(|line| line.template.message.contains("retrying"));
        for request in fleet
            .list_requests(index, START / SECOND + 5)
            .filter(|_| retries.clone().count() >= 2)
        {
            let trace_id = format!("{:032x}", fleet.get_trace_id(&request).unwrap());
            assert_eq!(
                thin_log.matches(&trace_id).count(),
                full_log.matches(&trace_id).count()
            );
            checked_count += full_log.matches(&trace_id).count();
        }
    }
    assert!(checked_count > 0);
}

#[test]
fn rotations_follow_the_phase_and_the_trigger() {
    let fleet = create_fleet(8, 1.0, &[]);
    let directory = tempfile::tempdir().unwrap();
    let first_second = get_current_time() / SECOND - 20;
    let get_time = |offset| (first_second + offset) * SECOND;
    let writer = LogWriter {
        nodes: 0..1,
        rotation: Rotation {
            phase_seconds: first_second + 3,
            ..Rotation::default()
        },
        ..LogWriter::new(&fleet, directory.path())
    };
    writer.write_history(get_time(0)..get_time(5)).unwrap();
    let get_path = |offset| {
        (directory.path()).join(format!("gateway-1/gateway.log-{}", first_second + offset))
    };
    let (is_stopped, trigger_time) = (AtomicBool::new(false), get_time(9).into());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            writer
                .write_live_with_trigger(get_time(5), &is_stopped, &trigger_time)
                .unwrap()
        });
        let deadline = Instant::now() + Duration::from_secs(60);
        while !get_path(9).exists() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        is_stopped.store(true, Ordering::Relaxed);
    });
    for (start, end) in [(0, 3), (3, 9)] {
        assert_eq!(
            std::fs::read_to_string(get_path(end)).unwrap(),
            render_stream(&fleet, 0, get_time(start)..get_time(end))
        );
    }
}
