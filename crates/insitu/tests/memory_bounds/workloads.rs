//! Logs that are far beyond the usual size in one dimension, and the queries whose memory could grow with it.

use insitu_testkit::time::{MILLISECOND, Micros, SECOND, format_time};
use rand::prelude::*;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

const START: Micros = 1_780_315_200 * SECOND;

/// Every second trace has the level `error`.
pub struct LogShape {
    pub node_count: usize,
    pub files_per_node: usize,
    /// In all logs together. Consecutive events are on different nodes.
    pub event_count: usize,
    pub events_per_trace: usize,
    pub template_count: usize,
    /// Of the field `payload`, whose values are distinct.
    pub payload_bytes: usize,
    /// Further fields with distinct values.
    pub field_count: usize,
    /// The traces that each event is in.
    pub ids_per_event: usize,
}

pub struct Workload {
    pub name: &'static str,
    pub shape: LogShape,
    /// Each runs alone in the cluster, in its number of concurrent copies.
    pub queries: Vec<TestQuery>,
}

pub struct TestQuery {
    pub arguments: Vec<String>,
    pub concurrency: usize,
    pub expected_total: usize,
    /// Otherwise the result must be complete.
    pub may_be_truncated: bool,
}

impl TestQuery {
    fn new(arguments: &[&str], concurrency: usize, expected_total: usize) -> TestQuery {
        TestQuery {
            arguments: arguments.iter().map(|text| text.to_string()).collect(),
            concurrency,
            expected_total,
            may_be_truncated: false,
        }
    }

    fn allow_truncation(self) -> TestQuery {
        TestQuery {
            may_be_truncated: true,
            ..self
        }
    }
}

fn format_trace_id(number: usize) -> String {
    format!(
        "{:032x}",
        (number as u128 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
    )
}

/// Lower-case letters, which `patterns` does not mask.
fn format_word(number: usize) -> String {
    (0..4)
        .map(|index| char::from(b'a' + (number / 26usize.pow(index) % 26) as u8))
        .collect()
}

impl LogShape {
    const USUAL: LogShape = LogShape {
        node_count: 2,
        files_per_node: 1,
        event_count: 20_000,
        events_per_trace: 1,
        template_count: 1,
        payload_bytes: 16,
        field_count: 0,
        ids_per_event: 1,
    };

    pub fn write_logs(&self, directory: &Path, random: &mut StdRng) {
        let file_count = self.node_count * self.files_per_node;
        for file_index in 0..file_count {
            let node_directory = directory.join(format!("n{}", file_index % self.node_count));
            fs::create_dir_all(&node_directory).unwrap();
            let file =
                File::create(node_directory.join(format!("{}.log", format_word(file_index))));
            let mut writer = BufWriter::new(file.unwrap());
            for index in (file_index..self.event_count).step_by(file_count) {
                writeln!(writer, "{}", self.format_event(index, random)).unwrap();
            }
            writer.flush().unwrap();
        }
    }

    fn format_event(&self, index: usize, random: &mut StdRng) -> serde_json::Value {
        let mut generate_text = |byte_count: usize| {
            String::from_iter(
                (0..byte_count.div_ceil(16)).map(|_| format!("{:016x}", random.random::<u64>())),
            )
        };
        let (trace, template) = (index / self.events_per_trace, index % self.template_count);
        let words = [template, template * 7 + 3, template * 11].map(format_word);
        let level = ["error", "info"][trace % 2];
        let mut event = serde_json::json!({
            "time": format_time(START + index as Micros * MILLISECOND),
            "level": level,
            "msg": format!("{} served", words.join(" ")),
            "payload": format!("v{}", generate_text(self.payload_bytes)),
        });
        let mut ids =
            (0..self.ids_per_event).map(|id| format_trace_id(trace * self.ids_per_event + id));
        match self.ids_per_event {
            1 => event["trace_id"] = ids.next().into(),
            _ => event["trace_ids"] = ids.collect(),
        }
        for field in 0..self.field_count {
            event[format!("attr_{}", format_word(field))] = generate_text(16).into();
        }
        event
    }
}

/// `random` varies each dimension by up to a quarter.
pub fn generate_workloads(random: &mut StdRng) -> Vec<Workload> {
    let mut vary = |count: usize| count + random.random_range(0..=count / 4);
    let template_count = vary(56);
    let wide_trace_count = 2 * vary(500);
    let group_count = vary(100_000);
    let hop_count = vary(22);
    let (batch_count, ids_per_batch) = (2 * vary(20), vary(2_000));
    let file_count = vary(1_000);
    let regexes = (0..16).map(|index| format!(r#"~"z{index}\w{{{}}}""#, vary(52)));
    let regex_filter = Vec::from_iter(regexes).join(" or ");
    vec![
        Workload {
            name: "line_size",
            shape: LogShape {
                node_count: 4,
                event_count: template_count,
                template_count,
                payload_bytes: vary(2_600_000),
                ..LogShape::USUAL
            },
            queries: vec![
                TestQuery::new(&["patterns", "served"], 3, template_count),
                TestQuery::new(&["search", "served"], 3, template_count),
            ],
        },
        Workload {
            name: "nodes",
            shape: LogShape {
                node_count: hop_count,
                event_count: hop_count,
                events_per_trace: hop_count,
                payload_bytes: vary(11_000_000),
                ..LogShape::USUAL
            },
            queries: vec![
                TestQuery::new(&["trace", &format_trace_id(0)], 2, 1).allow_truncation(),
                TestQuery::new(&["traces", &format!("{{served}} times {hop_count}")], 2, 1)
                    .allow_truncation(),
            ],
        },
        Workload {
            name: "fields",
            shape: LogShape {
                event_count: wide_trace_count * 40,
                events_per_trace: 40,
                field_count: vary(24),
                ..LogShape::USUAL
            },
            queries: vec![
                TestQuery::new(&["compare", "{level:error}"], 12, wide_trace_count / 2),
                TestQuery::new(
                    &["compare", "level:error", "--sample=20000"],
                    6,
                    wide_trace_count * 20,
                ),
            ],
        },
        Workload {
            name: "ids",
            shape: LogShape {
                event_count: batch_count,
                ids_per_event: ids_per_batch,
                ..LogShape::USUAL
            },
            queries: vec![
                TestQuery::new(
                    &["traces", "{level:error}", "--value=duration"],
                    8,
                    batch_count / 2 * ids_per_batch,
                ),
                TestQuery::new(
                    &["traces", "{level:error}"],
                    8,
                    batch_count / 2 * ids_per_batch,
                ),
            ],
        },
        Workload {
            name: "files",
            shape: LogShape {
                files_per_node: file_count,
                event_count: 20 * file_count,
                ..LogShape::USUAL
            },
            queries: vec![TestQuery::new(
                &["traces", "{level:error}"],
                24,
                10 * file_count,
            )],
        },
        Workload {
            name: "regexes",
            shape: LogShape::USUAL,
            queries: vec![TestQuery::new(&["search", &regex_filter], 8, 0)],
        },
        Workload {
            name: "groups",
            shape: LogShape {
                node_count: 12,
                event_count: group_count,
                payload_bytes: 900,
                ..LogShape::USUAL
            },
            queries: vec![
                TestQuery::new(
                    &[
                        "traces",
                        "{served}",
                        "--by=payload",
                        "--top=10",
                        "--plan-owner-count=12",
                    ],
                    6,
                    group_count,
                )
                .allow_truncation(),
                TestQuery::new(
                    &["stats", "served", "--by=payload", "--top=10"],
                    4,
                    group_count,
                )
                .allow_truncation(),
            ],
        },
    ]
}
