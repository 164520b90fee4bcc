//! Seeded untidy logs, and filters made from their content.

use crate::support::Query;
use insitu_formats::{EventReader, Format, FormatConfig, ReadState};
use insitu_query::syntax::parse_filter;
use insitu_query::time::{SECOND, Window};
use insitu_query::words::find_words;
use rand::prelude::*;
use regex::bytes::{Captures, Regex};
use std::ops::ControlFlow;

pub const START_TIME: i64 = 1_700_000_000 * SECOND;
const WORDS: [&str; 23] = [
    "retrying",
    "charge",
    "Timeout",
    "failed",
    "added",
    "Größe",
    "ΟΔΟΣ",
    "s3",
    "user",
    "e",
    "NullPointerException",
    "connection",
    "reset",
    "dead",
    "0",
    "utf8",
    "支付失败",
    "db超时",
    "〇",
    "gro\u{308}ße",
    "İzmir",
    "izmir",
    "1.5s",
];
const SEPARATORS: [&str; 9] = [" ", " ", " ", "-", ": ", "/", "_", ", ", "\t"];

pub struct LogGenerator {
    pub random: StdRng,
    pub time: i64,
    /// The number of distinct messages and alphabetic values.
    variety: u64,
    field_count: usize,
}

impl LogGenerator {
    pub fn new(seed: u64) -> LogGenerator {
        let mut random = StdRng::seed_from_u64(seed);
        let variety = *[4, 40, 3_000, 1 << 30].choose(&mut random).unwrap();
        LogGenerator {
            field_count: random.random_range(2..11),
            random,
            time: START_TIME,
            variety,
        }
    }

    /// Small values are frequent.
    fn draw_skewed(&mut self, limit: u64) -> u64 {
        (limit as f64).powf(self.random.random::<f64>().powi(2)) as u64
    }

    fn create_name(&mut self) -> String {
        let digits = (self.draw_skewed(self.variety) * 7_919).to_string();
        digits
            .bytes()
            .map(|digit| b"abcdefkmsz"[usize::from(digit - b'0')] as char)
            .collect()
    }

    fn create_message(&mut self, trace_id: &str) -> String {
        let mut template = StdRng::seed_from_u64(self.draw_skewed(self.variety));
        let mut message = String::from("request");
        let max_word_count = *[7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 40, 200]
            .choose(&mut template)
            .unwrap();
        for _ in 0..template.random_range(1..max_word_count) {
            message += SEPARATORS.choose(&mut template).unwrap();
            message += &match template.random_range(0..16) {
                0 => format!("o-{}", self.random.random_range(0..100_000_000)),
                1 => format!("{}ms", self.draw_skewed(5_000)),
                2 => self.create_name(),
                3 => format!("{:08X}", self.random.random::<u32>()),
                4 => trace_id.to_owned(),
                5 => format!("attempt={}", self.draw_skewed(5)),
                6 if template.random_bool(0.3) => {
                    let convert = |letter| char::from_u32(0x4e00 + letter as u32).unwrap();
                    let name: String = self.create_name().chars().map(convert).collect();
                    format!("user{name}ok")
                }
                7 if template.random_bool(0.5) => {
                    format!("10.{}.0.{}", self.draw_skewed(300), self.draw_skewed(1_200))
                }
                8 if template.random_bool(0.5) => {
                    let [head, middle, tail] = [(); 3].map(|()| self.random.random::<u32>());
                    format!("{head:08x}-{:04x}-4abc-face-{tail:012x}", middle >> 16)
                }
                9 => format!("{}Pointer{}", self.create_name(), self.draw_skewed(50)),
                _ => WORDS.choose(&mut template).unwrap().to_string(),
            };
        }
        message
    }

    fn create_fields(&mut self) -> Vec<(String, String)> {
        let mut fields = Vec::new();
        for kind in 0..self.field_count {
            let (name, value) = match kind {
                _ if self.random.random_bool(0.3) => continue,
                0 => (
                    "status".into(),
                    ["200", "200", "404", "503", "n/a"]
                        .choose(&mut self.random)
                        .unwrap()
                        .to_string(),
                ),
                1 if self.random.random_bool(0.1) => {
                    let number = self.draw_skewed(250);
                    let values = [
                        format!("{number}, 7"),
                        format!("{number}ms"),
                        format!("10.0.{number}.1"),
                        format!("{number}.50"),
                    ];
                    (
                        "itemCount".into(),
                        values.choose(&mut self.random).unwrap().clone(),
                    )
                }
                1 => ("item_count".into(), self.draw_skewed(100_000).to_string()),
                2 if self.random.random_bool(0.5) => {
                    let [high, low]: [u8; 2] = self.random.random();
                    let suffix = ["", "", "", "", "", "", ":80", "0"]
                        .choose(&mut self.random)
                        .unwrap();
                    ("client".into(), format!("10.0.{high}.{low}{suffix}"))
                }
                2 => ("tenant".into(), format!("t-{}", self.draw_skewed(1_000))),
                3 => (
                    "ratio".into(),
                    format!("{}", (self.draw_skewed(10_000) as f64 - 20.0) / 8.0),
                ),
                4 => ("user".into(), self.create_name()),
                5 => (
                    "service".into(),
                    ["payment", "Checkout", "app"]
                        .choose(&mut self.random)
                        .unwrap()
                        .to_string(),
                ),
                6 => (
                    "route".into(),
                    format!("/v2/{}", WORDS[self.draw_skewed(6) as usize]),
                ),
                7 => (
                    "upload".into(),
                    format!(
                        "{:08x}-{:04x}",
                        self.random.random::<u32>(),
                        self.random.random::<u16>()
                    ),
                ),
                8 => (
                    format!("key_{}", self.create_name()),
                    self.draw_skewed(20_000).to_string(),
                ),
                _ => ("status".into(), format!("00{}", self.draw_skewed(9))),
            };
            fields.push((name, value));
        }
        fields
    }

    pub fn write_event(&mut self, style: u32, output: &mut Vec<u8>) {
        self.time += self.random.random_range(-20_000..100_000);
        let (seconds, micros) = (
            (self.time - START_TIME).div_euclid(SECOND) + 3_600,
            self.time % SECOND,
        );
        let time = format!(
            "2023-11-15T{:02}:{:02}:{:02}.{micros:06}Z",
            seconds / 3_600,
            seconds / 60 % 60,
            seconds % 60
        );
        let trace = (self.time / SECOND) as u128 * 8 + self.random.random_range(0..8);
        let trace_id = format!(
            "{:032x}",
            trace.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
        );
        let level = ["info", "info", "debug", "warn", "ERROR"][self.draw_skewed(6) as usize - 1];
        let (message, mut fields) = (self.create_message(&trace_id), self.create_fields());
        if self.random.random_bool(0.9) {
            let is_upper = self.random.random_bool(0.02);
            fields.push((
                "trace_id".into(),
                if is_upper {
                    trace_id.to_uppercase()
                } else {
                    trace_id
                },
            ));
            if self.random.random_bool(0.1) {
                let (name, id) = fields.last_mut().unwrap();
                *name = "request_id".into();
                [20, 16, 12, 8]
                    .into_iter()
                    .for_each(|index| id.insert(index, '-'));
            }
            fields.push((
                "span_id".into(),
                format!("{:016x}", self.random.random::<u64>()),
            ));
        }
        let pairs: String = fields
            .iter()
            .map(|(name, value)| format!(" {name}={value}"))
            .collect();
        let members: String = fields
            .iter()
            .map(|(name, value)| format!(",{name:?}:{value:?}"))
            .collect();
        let is_odd = self.random.random_bool(0.03);
        let line = match style {
            0 if is_odd => format!(
                r#"{{"ts":"{time}","msg":"{}","tags":[1,2,3,4,5,6,7,8,9,"ten",11111],"item":{{"count":[3,4]}},"route":["a","b"]}}"#,
                message.replace('e', "\\u0065").replace('\t', " ")
            ),
            0 => format!(r#"{{"ts":"{time}","level":"{level}","msg":{message:?}{members}}}"#),
            1 if is_odd => format!("\n{message}"),
            1 => format!("time={time} level={level} msg={message:?}{pairs}"),
            2 if is_odd => format!(
                "{time} ERROR [main] \x1b[31mfai\x1b[0mled{pairs}\njava.lang.IllegalStateException: {message}\n\tat a.B.run(B.java:{micros})"
            ),
            2 => format!(
                "{}Z {} [exec-{}] c.f.Handler - {message}{pairs}",
                &time[..23],
                level.to_uppercase(),
                micros % 20
            ),
            3 => format!(
                r#"{{"log":{:?},"stream":"stdout","time":"{time}"}}"#,
                format!("{level} {message}{pairs}\n")
            ),
            4 if is_odd => format!(
                "{time} stdout P {level} requ\n{time} stderr F reset\n{time} stdout F {}{pairs}",
                &message[4..]
            ),
            4 => format!("{time} stdout F {level} {message}{pairs}"),
            _ => format!("{message}{pairs}"),
        };
        output.extend_from_slice(line.as_bytes());
        output.push(b'\n');
    }

    /// Repeats a few lines with other digits and IDs, so that nearly all match the parser's skeletons.
    pub fn create_repetitive_log(&mut self, style: u32, length: usize) -> Vec<u8> {
        let models = self.create_log(style, 8_000);
        let models: Vec<&[u8]> = models.split_inclusive(|&byte| byte == b'\n').collect();
        let variables = Regex::new(r"(2023-11-15T[0-9:.]+Z)|([0-9a-f]{16,})|[0-9]").unwrap();
        let mut content = Vec::new();
        while content.len() < length {
            let model = models.choose(&mut self.random).unwrap();
            content.extend_from_slice(&variables.replace_all(model, |captures: &Captures<'_>| {
                let digits: &[u8] = if captures.get(2).is_some() {
                    b"0123456789abcdef"
                } else {
                    b"0123456789"
                };
                let vary = |&byte| {
                    *digits
                        .choose(&mut self.random)
                        .filter(|_| captures.get(1).is_none())
                        .unwrap_or(&byte)
                };
                captures[0].iter().map(vary).collect::<Vec<u8>>()
            }));
        }
        content
    }

    pub fn create_log(&mut self, style: u32, length: usize) -> Vec<u8> {
        let mut content = Vec::new();
        while content.len() < length {
            self.write_event(style, &mut content);
        }
        content
    }
}

/// A syslog in which three processes write the lines of text records and their stack traces in turns.
pub fn create_syslog(seed: u64, length: usize) -> Vec<u8> {
    let mut generator = LogGenerator::new(seed);
    let outputs = [(); 3].map(|()| generator.create_log(2, length / 3));
    let mut outputs =
        (outputs.each_ref()).map(|it| it.split_inclusive(|&byte| byte == b'\n').peekable());
    let (mut content, mut time) = (Vec::new(), START_TIME);
    while outputs.iter_mut().any(|lines| lines.peek().is_some()) {
        let process = generator.random.random_range(0..outputs.len());
        for line in (&mut outputs[process]).take(generator.random.random_range(1..30)) {
            time += generator.random.random_range(1..5_000);
            let time = jiff::Timestamp::from_microsecond(time)
                .unwrap()
                .strftime("%FT%T%.6f+00:00");
            content.extend(format!("{time} web-1 shop[7{process}]: ").bytes());
            content.extend(line);
        }
    }
    content
}

pub fn visit_events(content: &[u8], mut visit: impl FnMut(&insitu_formats::Event<'_>)) {
    let format = Format::new(&FormatConfig {
        timezone: Some("UTC".into()),
        ..FormatConfig::default()
    })
    .unwrap();
    EventReader::new(
        format.for_file(content),
        1_700_100_000 * SECOND,
        ReadState::default(),
    )
    .read(content, true, |event| {
        visit(event);
        ControlFlow::Continue(())
    });
}

/// Makes queries from the values of real events, so that most have matches.
pub struct QueryGenerator {
    random: StdRng,
    /// Field names and values.
    values: Vec<(String, String)>,
    lines: Vec<String>,
    times: Vec<i64>,
}

fn quote(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
}

impl QueryGenerator {
    pub fn new<'a>(seed: u64, contents: impl IntoIterator<Item = &'a Vec<u8>>) -> QueryGenerator {
        let mut generator = QueryGenerator {
            random: StdRng::seed_from_u64(seed),
            values: Vec::new(),
            lines: Vec::new(),
            times: Vec::new(),
        };
        let to_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        for content in contents {
            visit_events(content, |event| {
                if generator.times.len() < 20 || generator.random.random_bool(0.02) {
                    let canonical = [
                        ("message", Some(event.message)),
                        ("message", Some(event.message)),
                        ("service", event.service),
                        ("trace_id", event.trace_id),
                        ("span_id", event.span_id),
                    ];
                    generator.values.extend(
                        canonical.iter().filter_map(|(name, value)| {
                            Some((name.to_string(), to_text((*value)?)))
                        }),
                    );
                    generator.values.extend(
                        event
                            .fields()
                            .map(|field| (to_text(field.name), to_text(field.value))),
                    );
                    generator.lines.push(to_text(event.raw));
                    generator.times.push(event.time);
                }
            });
        }
        generator
    }

    fn create_predicate(&mut self) -> String {
        let (name, mut value) = self.values.choose(&mut self.random).unwrap().clone();
        if self.random.random_bool(0.2) {
            value.clone_from(self.lines.choose(&mut self.random).unwrap());
        }
        let words: Vec<_> = find_words(value.as_bytes()).collect();
        let Some(index) = (0..words.len()).choose(&mut self.random) else {
            return format!("{name}:*");
        };
        let (word, last) = (
            &value[words[index].clone()],
            &words[(index + self.random.random_range(0..5)).min(words.len() - 1)],
        );
        let phrase = &value[words[index].start..last.end];
        let cut = word
            .char_indices()
            .map(|(offset, _)| offset)
            .choose(&mut self.random)
            .unwrap();
        let operator = ["<", "<=", ">", ">="].choose(&mut self.random).unwrap();
        let fixed = [
            "level>=warn",
            "level:info",
            "tenant:shared",
            "region:eu-*",
            "service:app",
            "node:node-1",
            "absent",
            "time:*",
            "parent_span_id:*",
            "0",
            "item:*",
            "item_count>20ms",
            "item_count:7",
            "item_count:2.5",
            "item_count:10.0.0.0/22",
            "client:10.0.64.0/18",
            "client>9",
            "status:5xx",
            "izmir",
            r#"~"failed|\s\"""#,
            r#"~"gro$""#,
        ];
        match self.random.random_range(0..17) {
            0 | 1 => word.to_uppercase(),
            2 | 3 => quote(phrase),
            4 => format!("{}*", &word[..cut]),
            5 => format!("*{}*", &word[cut..]),
            6 => format!("message:{}", quote(phrase)),
            7 | 8 => format!("{name}:{}", quote(&value)),
            9 => format!("{name}:{}*", &value[..words[index].start + cut]),
            10 => format!("{name}:*"),
            11 => format!("{name}{operator}{}", value.parse().unwrap_or(300.0)),
            12 => format!("{name}~{}", quote(&regex::escape(&phrase[cut..]))),
            13 => format!(
                "~{}",
                quote(&format!("{}|\\d{{9}}x", regex::escape(phrase)))
            ),
            14 => format!(
                "message~{}",
                quote(&format!("(?i){}.*(reset|fail)", regex::escape(phrase)))
            ),
            _ => fixed.choose(&mut self.random).unwrap().to_string(),
        }
    }

    fn create_filter(&mut self, depth: u32) -> String {
        let filter = match self.random.random_range(0..if depth == 0 { 1 } else { 8 }) {
            1 => format!("not {}", self.create_filter(depth - 1)),
            2 => format!(
                "({} or {})",
                self.create_filter(depth - 1),
                self.create_filter(depth - 1)
            ),
            3 => format!(
                "({} and {})",
                self.create_filter(depth - 1),
                self.create_filter(depth - 1)
            ),
            _ => self.create_predicate(),
        };
        if parse_filter(&filter).is_ok() {
            filter
        } else {
            self.create_filter(depth)
        }
    }

    pub fn create_query(&mut self) -> Query {
        let step_count = self.random.random_range(1..4);
        let mut filters: Vec<String> = (0..step_count).map(|_| self.create_filter(2)).collect();
        if self.random.random_bool(0.03) {
            // More predicates than a mask has bits.
            filters[0] = format!("{} {}", "not absent ".repeat(63), filters[0]);
        }
        let mut create_window = |_| {
            let [first, second] = [(); 2].map(|()| *self.times.choose(&mut self.random).unwrap());
            if self.random.random_bool(0.6) {
                Window::ALL
            } else {
                Window {
                    since: first.min(second),
                    until: first.max(second) + 1,
                }
            }
        };
        let windows = (0..step_count).map(&mut create_window).collect();
        Query {
            filters,
            windows,
            field: self.values.choose(&mut self.random).unwrap().0.clone(),
        }
    }
}
