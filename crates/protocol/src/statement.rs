//! A request's operation with its text parsed.

use insitu_join::get_negated_window;
use insitu_join::outlines::OutlineSpec;
use insitu_model::aggregate::GroupFilter;
use insitu_model::causes::Analysis;
use insitu_model::facts::FactSpec;
use insitu_model::links::QueryFields;
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::filter::{Filter, Test};
use insitu_query::lazy_regex::{LazyRegex, MAX_REGEX_BYTES};
use insitu_query::pattern::Pattern;
use insitu_query::syntax::{MAX_REGEX_COUNT, SyntaxError, parse_filter, parse_pattern};
use insitu_query::time::Window;
use std::sync::Arc;

/// A node reads all context lines of a match at once.
const MAX_CONTEXT_LINES: u32 = 10_000;
/// For the regexes of a query's filter or pattern and of all its options together.
const MAX_TOTAL_REGEX_BYTES: usize = MAX_REGEX_COUNT * MAX_REGEX_BYTES;
/// Up to this limit, a search's count round also finds all keys. Every node sends this many, so more are found in pages.
pub const MAX_FIRST_KEYS: u64 = 1_000;

#[derive(Debug, thiserror::Error)]
pub enum StatementError {
    #[error(transparent)]
    Syntax(#[from] SyntaxError),
    #[error("a context of {0} lines exceeds the limit of {MAX_CONTEXT_LINES}")]
    Context(u32),
    #[error("{0}")]
    Options(String),
}

pub struct Statement {
    body: Body,
    pub fields: Arc<QueryFields>,
    /// Empty unless the query has a pattern.
    pub facts: FactSpec,
    /// Likewise.
    pub outlines: OutlineSpec,
    /// Selects the events that pass both the query's filter and `--share`.
    pub share_filter: Option<Filter>,
    /// From `--nodes`.
    pub node_filter: Option<Filter>,
    /// From `--baseline`.
    pub baseline_filter: Option<Filter>,
    /// The access groups that the user is limited to.
    pub groups: Option<Vec<String>>,
}

enum Body {
    Filter(Filter),
    Pattern(Pattern),
    /// The operation has no text to parse.
    Plain,
}

impl Statement {
    pub fn parse(request: &Request) -> Result<Statement, StatementError> {
        let fields =
            QueryFields::parse(&request.options.fields).map_err(StatementError::Options)?;
        let mut facts = FactSpec::default();
        let mut outlines = OutlineSpec::default();
        let mut share_filter = None;
        let body = match &request.operation {
            Operation::Search { context: count, .. } | Operation::Context { count, .. }
                if *count > MAX_CONTEXT_LINES =>
            {
                return Err(StatementError::Context(*count));
            }
            Operation::Search { context: 1.., .. }
                if request.options.is_reversed
                    && (request.options.limit).is_none_or(|limit| limit > MAX_FIRST_KEYS) =>
            {
                return Err(StatementError::Options(format!(
                    "--reverse with --context takes a --limit of at most {MAX_FIRST_KEYS}"
                )));
            }
            Operation::Search { filter, .. } | Operation::Stats { filter, .. } => {
                let mut filter = parse_filter(filter)?;
                let spec = request.operation.get_aggregate();
                if let Some(share) = spec.and_then(|spec| spec.share.as_ref()) {
                    let both = Filter::And(vec![filter.clone(), parse_filter(share)?]);
                    fields.extracts.bind_filter(share_filter.insert(both));
                }
                fields.extracts.bind_filter(&mut filter);
                Body::Filter(filter)
            }
            Operation::Traces { pattern, aggregate } => {
                let mut pattern = parse_pattern(pattern)?;
                (pattern.steps.iter_mut())
                    .for_each(|step| fields.extracts.bind_filter(&mut step.filter));
                outlines = OutlineSpec::new(&pattern, request);
                for text in &request.options.group_filters {
                    let filter = GroupFilter::parse(text).map_err(StatementError::Options)?;
                    let target = fields.extracts.find_target(&filter.field);
                    outlines.group_filters.push((filter, target));
                }
                let aggregate = aggregate.as_ref();
                facts = FactSpec::new(
                    &pattern,
                    aggregate.filter(|_| !outlines.covers_all_matches()),
                );
                facts
                    .check_step_count(&pattern)
                    .map_err(StatementError::Options)?;
                Body::Pattern(pattern)
            }
            _ => Body::Plain,
        };
        let baseline = match &request.options.analysis {
            Some(Analysis::Compare { baseline, .. }) => baseline.as_deref(),
            _ => None,
        };
        let statement = Statement {
            baseline_filter: baseline.map(parse_filter).transpose()?,
            body,
            fields: Arc::new(fields),
            facts,
            outlines,
            share_filter,
            groups: None,
            node_filter: request
                .options
                .nodes
                .as_deref()
                .map(parse_filter)
                .transpose()?,
        };
        match statement.measure_regexes() {
            ..=MAX_TOTAL_REGEX_BYTES => Ok(statement),
            size_bytes => Err(StatementError::Options(format!(
                "the regexes of the query and its options compile to {} MiB, which exceeds the limit of {} MiB: \
                 use an ASCII class such as [0-9A-Za-z_] for \\w",
                size_bytes.div_ceil(1 << 20),
                MAX_TOTAL_REGEX_BYTES >> 20
            ))),
        }
    }

    /// Those of all filters and of `--extract`, each once.
    pub fn list_regexes(&self) -> Vec<&LazyRegex> {
        let filters = self.list_filters().into_iter();
        let filters = filters
            .chain(&self.node_filter)
            .chain(&self.baseline_filter);
        let predicates = filters.flat_map(Filter::get_predicates);
        let tested = predicates.filter_map(|predicate| match &predicate.test {
            Test::Regex(regex) | Test::VerbatimRegex(regex) | Test::LoggedMessage(regex) => {
                Some(regex)
            }
            _ => None,
        });
        let mut regexes = Vec::from_iter(tested.chain(self.fields.extracts.list_regexes()));
        regexes.sort_unstable_by_key(|regex| regex.as_str().as_ptr());
        regexes.dedup_by(|left, right| left.shares_program(right));
        regexes
    }

    fn measure_regexes(&self) -> usize {
        self.list_regexes()
            .into_iter()
            .map(LazyRegex::get_size_bytes)
            .sum()
    }

    pub fn get_filter(&self) -> Option<&Filter> {
        if let Body::Filter(filter) = &self.body {
            Some(filter)
        } else {
            None
        }
    }

    pub fn get_pattern(&self) -> Option<&Pattern> {
        if let Body::Pattern(pattern) = &self.body {
            Some(pattern)
        } else {
            None
        }
    }

    /// The filter and that of the share, or that of each step.
    pub fn list_filters(&self) -> Vec<&Filter> {
        match &self.body {
            Body::Filter(filter) => Vec::from_iter([filter].into_iter().chain(&self.share_filter)),
            Body::Pattern(pattern) => pattern.steps.iter().map(|step| &step.filter).collect(),
            Body::Plain => Vec::new(),
        }
    }

    pub fn has_regex(&self) -> bool {
        let mut predicates = self
            .list_filters()
            .into_iter()
            .flat_map(Filter::get_predicates);
        predicates
            .any(|predicate| matches!(predicate.test, Test::Regex(_) | Test::VerbatimRegex(_)))
    }

    pub fn has_absence(&self) -> bool {
        self.get_pattern()
            .is_some_and(|pattern| pattern.steps.iter().any(|step| step.is_negated))
    }

    /// Whether a match, its group or its value can depend on any event of its trace.
    pub fn needs_all_events(&self) -> bool {
        self.facts.is_encoded() || self.outlines.covers_all_matches()
    }

    /// Whether an event that the query lacks can refute a match.
    pub fn is_refutable(&self) -> bool {
        self.has_absence() || self.facts.needs_durations || self.outlines.tests_spans
    }

    /// The range that decides which events or traces match `request`.
    pub fn get_searched_window(&self, request: &Request) -> Window {
        match self.body {
            Body::Pattern(_) if self.has_absence() || self.needs_all_events() => {
                get_timeline_window(request)
            }
            Body::Pattern(_) => request.window.widen(request.options.lookback, 0),
            Body::Filter(_) | Body::Plain => request.window,
        }
    }
}

/// The range that timelines are collected from.
pub fn get_timeline_window(request: &Request) -> Window {
    get_negated_window(request.window, &request.options)
}

/// Whether a client gets the revisions of `request` before the final one. It holds each until its summary arrives.
pub fn has_revisions(request: &Request) -> bool {
    const MAX_REVISED_RESULTS: u64 = 10_000;
    request.options.revisions
        && request
            .options
            .limit
            .is_some_and(|limit| limit <= MAX_REVISED_RESULTS)
        && !is_administrative(&request.operation)
        && !matches!(request.operation, Operation::Context { .. })
}

/// Whether `operation` is about the cluster itself. It reads no log, so overload must not keep it out.
pub fn is_administrative(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Status | Operation::ListQueries | Operation::Cancel { .. }
    )
}

/// For the audit log and the list of running queries.
pub fn describe_request(request: &Request) -> String {
    let analysis = &request.options.analysis;
    match &request.operation {
        Operation::Search { filter, .. } if let Some(Analysis::Patterns { .. }) = analysis => {
            format!("patterns {filter}")
        }
        Operation::Search { filter: text, .. } | Operation::Traces { pattern: text, .. }
            if let Some(Analysis::Compare { baseline, .. }) = analysis =>
        {
            match baseline {
                Some(baseline) => format!("compare {text} --baseline {baseline}"),
                None => format!("compare {text}"),
            }
        }
        Operation::Traces { pattern, .. } if *analysis == Some(Analysis::Graph) => {
            format!("graph {pattern}")
        }
        Operation::Search { filter, .. } => format!("search {filter}"),
        Operation::Traces { pattern, .. } => format!("traces {pattern}"),
        Operation::Trace { trace_id } => format!("trace {trace_id}"),
        Operation::Stats { filter, .. } => format!("stats {filter}"),
        Operation::Context { key, count } => {
            format!(
                "context {count} around {}:{:x}:{}",
                key.node, key.id.generation, key.id.offset
            )
        }
        Operation::Status => "status".into(),
        Operation::ListQueries => "queries".into(),
        Operation::Cancel { query_id } => format!("cancel {query_id:016x}"),
    }
}

/// The flags of `request` that choose the fields and the events that it returns, for the audit log.
pub fn describe_options(request: &Request) -> String {
    let (fields, aggregate) = (&request.options.fields, request.operation.get_aggregate());
    let context = match request.operation {
        Operation::Search { context, .. } if context > 0 => Some(context.to_string()),
        _ => None,
    };
    let flags: [(&str, Vec<String>); _] = [
        ("by", request.operation.get_group_names()),
        (
            "value",
            Vec::from_iter(aggregate.and_then(|spec| spec.value.clone())),
        ),
        (
            "distinct",
            Vec::from_iter(aggregate.and_then(|spec| spec.distinct.clone())),
        ),
        (
            "share",
            Vec::from_iter(aggregate.and_then(|spec| spec.share.clone())),
        ),
        ("extract", fields.extracts.clone()),
        ("key", Vec::from_iter(fields.key.clone())),
        ("link", fields.links.clone()),
        ("fields", fields.columns.clone()),
        ("context", Vec::from_iter(context)),
        ("nodes", Vec::from_iter(request.options.nodes.clone())),
    ];
    let words = (flags.iter())
        .flat_map(|(flag, values)| values.iter().map(move |value| format!("--{flag} {value}")));
    Vec::from_iter(words).join(" ")
}

/// The range for which a query that starts at `now` needs the nodes' clock offsets.
pub fn find_offset_window(request: &Request, now: Micros) -> Option<Window> {
    match request.operation {
        Operation::Status => Some(Window {
            since: now,
            until: Micros::MAX,
        }),
        Operation::Traces { .. } | Operation::Trace { .. }
            if request.options.clock_skew.is_none() =>
        {
            Some(get_timeline_window(request))
        }
        // Its result may be saved, and then matched with a pattern.
        Operation::Search { .. }
            if request.options.clock_skew.is_none() && request.options.follower_id.is_none() =>
        {
            Some(request.window)
        }
        _ => None,
    }
}

/// Whether a node that `request` reaches after `late_time` must leave out its later lines. A follower's cursors would pass them.
pub fn has_open_window(request: &Request, late_time: Micros) -> bool {
    request.window.until > late_time
        && request.options.follower_id.is_none()
        && !is_administrative(&request.operation)
}
