//! `insitu-bench classes`: every class of query at two sizes, checked against the reference evaluator.

use crate::dataset::{Dataset, Layout};
use crate::observation::Observation;
use crate::statistics::{Sample, format_bytes, to_milliseconds};
use crate::system;
use crate::testbed::{Interface, Testbed, TestbedArguments, collect_latencies};
use anyhow::Result;
use insitu_generator::FLAGSHIP_PATTERN;
use insitu_testkit::{Grouping, Operation, Query, Reference};
use std::time::Duration;

const SIZE_RATIO: i64 = 10;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    testbed: TestbedArguments,
    /// The number of timed runs of each query, after one that is checked
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// Run only these classes
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    only: Vec<String>,
    /// Compress the logs
    #[arg(long)]
    gzip: bool,
    /// Skip the reference evaluator, which reads all logs for each query, and only compare repetitions
    #[arg(long)]
    no_reference: bool,
}

fn list_classes(dataset: &Dataset) -> Vec<(&'static str, Query)> {
    let window = || dataset.model.history.clone();
    let search = |filter: &str| Query::search(filter, window());
    let traces = |pattern: &str| Query::traces(pattern, window());
    let (trace_id, order) = dataset.choose_keys();
    let grouping = Grouping {
        by: vec!["route".into()],
        value: Some("duration_ms".into()),
        ..Grouping::default()
    };
    vec![
        ("everything", search("*")),
        ("word", search("timeout")),
        ("rare-word", search(&order)),
        ("absent-word", search("zeppelin")),
        ("phrase", search(r#""charge failed""#)),
        ("prefix", search("author*")),
        ("substring", search("*c0ffee*")),
        ("regex", search(r#"message~"fail(ed|ure)$""#)),
        ("raw-regex", search(r#"~"[0-9]{3}77\W+currency""#)),
        ("field", search("service:payment level:error")),
        ("rare-field", search("tenant:t-777")),
        ("range", search("duration_ms>6000")),
        (
            "negation",
            search("service:checkout status:* not status:200"),
        ),
        ("export", search("level:error").with_limit(None)),
        (
            "stats",
            Query {
                grouping,
                ..Query::new(Operation::Stats { filter: "*".into() }, window())
            },
        ),
        ("trace", Query::trace(&trace_id, window())),
        ("step", traces("{service:payment retrying}")),
        ("broad-step", traces("{service:gateway status:200}")),
        ("times", traces("{service:payment retrying} times 3")),
        (
            "then",
            traces("{service:inventory status:200} then {service:checkout level:error}"),
        ),
        (
            "within",
            traces("{service:inventory status:200} then {service:gateway status:200} within 50ms"),
        ),
        (
            "and",
            traces("{service:payment level:error} and {service:checkout tenant:t-2}"),
        ),
        (
            "and-not",
            traces("{service:payment level:error} and not {service:payment retrying}"),
        ),
        (
            "or",
            traces("{service:payment level:error} or {service:checkout level:error}"),
        ),
        ("flagship", traces(FLAGSHIP_PATTERN)),
    ]
}

struct Measurement {
    count: u64,
    latencies: Sample,
    cpu_time: Duration,
    log_bytes_read: u64,
    cli_time: Duration,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let layout = if arguments.gzip {
        Layout::compressed()
    } else {
        Layout::default()
    };
    let mut small_options = arguments.testbed.dataset.clone();
    small_options.history = Some(small_options.choose_history()? / SIZE_RATIO);
    let large_dataset = arguments.testbed.dataset.prepare_dataset(&layout)?;
    let small_dataset = small_options
        .logs
        .is_none()
        .then(|| small_options.prepare_dataset(&layout))
        .transpose()?;
    // The generator and the reference evaluator keep every core, since their thread pool exists already.
    rayon::current_num_threads();
    system::restrict_cores(arguments.testbed.cores)?;

    let mut small_medians = Vec::new();
    if let Some(dataset) = &small_dataset {
        measure_classes(&arguments, dataset, |_, measurement| {
            small_medians.push(measurement.latencies.get_median())
        })?;
    }
    println!(
        "| Class | Matches | Time, ms | A tenth, ms | CPU, ms | Logs read | CLI, ms |\n|---|---|---|---|---|---|---|"
    );
    let mut small_medians = small_medians.into_iter();
    measure_classes(&arguments, &large_dataset, |name, measurement| {
        println!(
            "| {name} | {} | {} | {} | {:.0} | {} | {:.0} |",
            measurement.count,
            measurement.latencies,
            small_medians
                .next()
                .map_or("-".to_owned(), |median| format!("{median:.1}")),
            to_milliseconds(measurement.cpu_time),
            format_bytes(measurement.log_bytes_read as f64),
            to_milliseconds(measurement.cli_time)
        );
    })
}

fn measure_classes(
    arguments: &Arguments,
    dataset: &Dataset,
    mut report: impl FnMut(&str, Measurement),
) -> Result<()> {
    let testbed = arguments.testbed.start_testbed(dataset)?;
    let index_description = testbed.describe_index(dataset)?;
    let reference = (!arguments.no_reference)
        .then(|| Reference::open(&dataset.log_directory))
        .transpose()?;
    for (name, query) in list_classes(dataset) {
        if arguments.only.is_empty() || arguments.only.iter().any(|selected| selected == name) {
            report(
                name,
                measure_class(&testbed, reference.as_ref(), &query, arguments.repeats)?,
            );
        }
    }
    println!(
        "{index_description}; peak memory with queries {}",
        format_bytes(testbed.get_peak_memory()? as f64)
    );
    Ok(())
}

fn measure_class(
    testbed: &Testbed,
    reference: Option<&Reference>,
    query: &Query,
    repeat_count: u32,
) -> Result<Measurement> {
    let answer = testbed.cluster.client.run_query(query)?;
    let expected = Observation::from_answer(&answer, Duration::ZERO);
    let cpu_time_before = testbed.get_cpu_time()?;
    let repeat = |interface| testbed.repeat_query(query, interface, &expected);
    let observations = (0..repeat_count)
        .map(|_| repeat(Interface::OpenConnection))
        .collect::<Result<Vec<_>>>()?;
    let cpu_time = (testbed.get_cpu_time()? - cpu_time_before) / repeat_count;
    let cli_time = repeat(Interface::CommandLine)?.elapsed;
    if let Some(reference) = reference {
        reference.check(query, &answer)?;
    }
    Ok(Measurement {
        count: expected.count,
        latencies: collect_latencies(&observations),
        cpu_time,
        log_bytes_read: observations[0].log_bytes_read,
        cli_time,
    })
}
