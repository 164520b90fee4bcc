//! The week's queries, and the check of their answers against the reference evaluator.

use crate::model::Model;
use anyhow::{Context, Result, bail, ensure};
use insitu_generator::FLAGSHIP_PATTERN;
use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE, SECOND};
use insitu_testkit::answer::Status;
use insitu_testkit::reference::ExpectedTemplates;
use insitu_testkit::{Answer, Client, Grouping, Operation, Query, Reference};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

/// Moves the window's bounds off the full hours.
const WINDOW_INSET: Micros = 17 * MINUTE + 23 * SECOND;
/// Starts the names of the only cases that are not a command of [`Query`].
const PATTERNS_NAME: &str = "patterns";
/// A user with about 8,000 lines a day, and a number and a UUID that no line has.
const CUSTOMER_ID: &str = "1000949";
const ABSENT_NUMBER: &str = "9999999";
const ABSENT_UUID: &str = "0b7e2c1a-55d1-4c0e-9f00-3a9c5d7e1b22";
const TEMPLATE_LIMIT: usize = 100;
/// An agent drops rare templates from a full table, so a count may be too low by one in this many of all events.
const EVENTS_PER_COUNT_ERROR: u64 = 10_000;

pub struct Case {
    pub name: &'static str,
    pub query: Query,
}

fn get_window(model: &Model) -> Range<Micros> {
    model.history.start + WINDOW_INSET..model.history.end - WINDOW_INSET
}

pub fn create_flagship(model: &Model) -> Case {
    Case {
        name: "flagship",
        // On one node the engine assumes one clock.
        query: Query::traces(FLAGSHIP_PATTERN, get_window(model)).with_clock_skew(0),
    }
}

/// The trace ID and the order number are those of a checkout that `checkout_node` served.
pub fn list_cases(model: &Model, checkout_node: usize) -> Result<Vec<Case>> {
    let fleet = &model.fleet;
    let window = get_window(model);
    let middle = window.start.midpoint(window.end);
    let request = (0..100)
        .map(|index| model.find_checkout(middle + index * SECOND, index as usize))
        .find(|request| {
            let mut streams = fleet
                .list_events(request)
                .map(|event| fleet.get_stream(&event));
            streams.any(|stream| stream.node == checkout_node && stream.service == "checkout")
        })
        .context("the node has served no checkout")?;
    let search = |filter: &str| Query::search(filter, window.clone());
    let hourly = Grouping {
        step: Some(HOUR),
        ..Grouping::default()
    };
    let stats = |filter: &str, grouping| Query {
        grouping,
        ..Query::new(
            Operation::Stats {
                filter: filter.into(),
            },
            window.clone(),
        )
    };
    let flagship = create_flagship(model).query;
    let trace = Query::trace(&model.format_trace_id(&request), window.clone());
    let queries = [
        ("flagship", flagship.clone()),
        (
            "flagship-by-hour",
            Query {
                grouping: hourly.clone(),
                ..flagship
            }
            .with_limit(Some(0)),
        ),
        ("trace", trace.with_clock_skew(0)),
        (
            "rare-id",
            search(&format!("o-{}", fleet.get_order_number(&request))),
        ),
        ("phrase", search(r#""gateway timeout""#)),
        (
            "counts",
            stats(
                "*",
                Grouping {
                    by: vec!["service".into(), "level".into()],
                    ..hourly.clone()
                },
            ),
        ),
        (
            "percentiles",
            stats(
                "service:checkout",
                Grouping {
                    value: Some("duration_ms".into()),
                    ..hourly
                },
            ),
        ),
        (PATTERNS_NAME, search("*").with_limit(Some(TEMPLATE_LIMIT))),
        (
            "patterns-of-errors",
            search("level:error").with_limit(Some(TEMPLATE_LIMIT)),
        ),
        ("customer", search(CUSTOMER_ID)),
        ("absent-number", search(ABSENT_NUMBER)),
        ("absent-uuid", search(ABSENT_UUID)),
        (
            "error-regex",
            search(r#"level:error ~"(?i)time[ds]? ?out|refus\w+""#),
        ),
    ];
    Ok(Vec::from(queries.map(|(name, query)| Case { name, query })))
}

impl Case {
    /// Returns the answer and the time that the command took.
    pub fn run(&self, client: &Client) -> Result<(Answer, Duration)> {
        let mut arguments = self.query.to_ndjson_arguments();
        if self.name.starts_with(PATTERNS_NAME) {
            arguments[0] = PATTERNS_NAME.into();
        }
        arguments.push("--timeout=1h".into());
        let start = Instant::now();
        let output = client.build_command(&arguments).output()?;
        let elapsed = start.elapsed();
        let answer = Answer::parse(
            str::from_utf8(&output.stdout)?,
            output.status.code().unwrap_or(-1),
        );
        let describe_failure =
            || format!("{}: {}", self.name, String::from_utf8_lossy(&output.stderr));
        Ok((answer.with_context(describe_failure)?, elapsed))
    }

    /// Fails unless each revision of `answer` is right, and the last covers the window.
    pub fn check_answer(&self, reference: &Reference, answer: &Answer) -> Result<()> {
        match self.name.starts_with(PATTERNS_NAME) {
            true => check_templates(&reference.count_templates(&self.query)?, answer),
            false => reference.check(&self.query, answer),
        }
    }
}

/// The rows must be the most frequent templates. Only a truncated result may undercount them.
fn check_templates(templates: &ExpectedTemplates, answer: &Answer) -> Result<()> {
    let summary = &answer.summary;
    let event_count: u64 = templates.values().map(|template| template.count).sum();
    ensure!(
        summary.count.total == event_count,
        "the count is {}, expected {event_count}",
        summary.count.total
    );
    let tolerance = match summary.status {
        Status::Complete => 0,
        Status::Truncated => event_count / EVENTS_PER_COUNT_ERROR + 1,
        status => bail!("the status is {status:?}: {:?}", summary.reason),
    };
    let rows = answer.other_records.iter();
    let mut counts = BTreeMap::from_iter(
        rows.filter_map(|row| Some((row["template"].as_str()?, row["count"].as_u64()?))),
    );
    let expected_row_count = templates.len().min(TEMPLATE_LIMIT);
    ensure!(
        counts.len() == expected_row_count,
        "{} templates, expected {expected_row_count}",
        counts.len()
    );
    let min_count = counts.values().copied().min().unwrap_or(0);
    for (template, expected) in templates {
        let count = counts.remove(template.as_str());
        ensure!(
            count.unwrap_or(min_count) + tolerance >= expected.count
                && count <= Some(expected.count),
            "the template {template:?} has the count {count:?}, expected {}",
            expected.count
        );
    }
    ensure!(
        counts.is_empty(),
        "no event has the template {:?}",
        counts.first_key_value()
    );
    Ok(())
}
