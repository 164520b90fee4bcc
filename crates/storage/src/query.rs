//! One query's view of the node.

mod blocks;
mod columns;
mod decide;
mod groups;
mod line_page;
mod lines;
mod locate;
mod output;
mod plan;
mod predicates;
mod prefilter;
mod projector;
mod report;
mod scan;
mod search;
mod select;
mod sinks;
mod spanning;
mod stored;
mod task;
mod traces;
mod verdicts;
mod verify;

use crate::layout::{Layout, LogFile, SegmentUse};
use crate::store::Shared;
use insitu_model::aggregate::{Aggregate, AggregateSpec};
use insitu_model::record::{Line, LineKey};
use insitu_model::store::{
    FoundLines, LinePage, LineSearch, Snapshot, SnapshotReport, StepCounts, StepScan, TupleRun,
    Work,
};
use insitu_query::Micros;
use insitu_query::filter::{Filter, Target};
use insitu_query::time::Window;
use parking_lot::Mutex;
use report::Findings;
use search::LastSearch;
use select::{Projection, Selection};
use sinks::{AggregateSink, CountSink, TupleSink};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

pub struct NodeSnapshot {
    shared: Arc<Shared>,
    work: Arc<Work>,
    time: Micros,
    /// By stream, and then oldest first.
    files: Vec<LogFile>,
    /// Newest first.
    segments: Vec<SegmentUse>,
    findings: Mutex<Findings>,
    last_search: Mutex<Option<Arc<LastSearch>>>,
}

impl NodeSnapshot {
    pub fn new(shared: Arc<Shared>, work: Arc<Work>, layout: Layout) -> NodeSnapshot {
        let findings = Mutex::new(Findings::new(&layout.listing.problems));
        let segments = layout.group_by_segment();
        NodeSnapshot {
            shared,
            work,
            time: layout.time,
            files: layout.files,
            segments,
            findings,
            last_search: Mutex::default(),
        }
    }

    /// Counts one unit of progress, and breaks if the query is cancelled.
    fn report_progress(&self) -> ControlFlow<()> {
        self.work.progress.fetch_add(1, Ordering::Relaxed);
        if self.work.is_cancelled.load(Ordering::Relaxed) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }
}

impl Snapshot for NodeSnapshot {
    fn count_steps(&self, steps: &[StepScan], max_tuple_count: u64) -> StepCounts {
        let sink = CountSink::new(steps.len(), max_tuple_count);
        self.select_matches(&Selection::from_steps(steps, Projection::default()), &sink);
        sink.into_counts()
    }

    fn read_tuples(
        &self,
        steps: &[StepScan],
        group_by: Option<&str>,
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    ) {
        let targets = group_by.map(Target::from_name).into_iter().collect();
        let projection = Projection {
            targets,
            aggregate: None,
        };
        self.select_matches(
            &Selection::from_steps(steps, projection),
            &TupleSink { emit },
        );
    }

    fn read_traces(
        &self,
        fingerprints: &[u64],
        window: Window,
        steps: &[StepScan],
        emit: &(dyn Fn(Vec<(u64, Line)>) -> ControlFlow<()> + Sync),
    ) {
        self.read_trace_lines(fingerprints, window, steps, emit);
    }

    fn find_lines(&self, search: &LineSearch<'_>) -> FoundLines {
        self.search_lines(search)
    }

    fn read_lines(&self, keys: &[LineKey], context: u32) -> Vec<Line> {
        self.read_keyed_lines(keys, context as usize)
    }

    fn read_line_page(&self, keys: &[LineKey], context: u32, max_bytes: u64) -> LinePage {
        self.read_page(keys, context as usize, max_bytes)
    }

    fn aggregate(&self, filter: &Filter, window: Window, spec: &AggregateSpec) -> Aggregate {
        let sink = AggregateSink::new(spec);
        self.select_matches(
            &Selection::from_filter(filter, window, Projection::from_aggregate(spec)),
            &sink,
        );
        sink.into_aggregate()
    }

    fn get_report(&self, window: Window) -> SnapshotReport {
        self.create_report(window)
    }
}
