//! Reports the lines whose timeline has two readings as `ambiguous` gaps. Only a stitched trace shows them, so no node can.

use crate::coverage::{Gap, GapReason, Round};
use crate::record::{Line, Summary};
use insitu_query::time::Window;
use std::collections::BTreeMap;

const PARENT_DETAIL: &str = "ambiguous: a `traceparent` may name the parent or a child of its line's span; if it was received, set `fields.parent_span_id` in its source";
const RECOVERY_DETAIL: &str = "ambiguous: a request may have recovered from an error in it, or another error is too close for the clocks, so its first error is undecided; logged parent IDs or a smaller `--clock-skew` may decide that, and so does a line that reports the retry or the fallback";
const DURATION_DETAIL: &str = "ambiguous: the comma of a stated duration such as `1,250ms` may group thousands or start a fraction; no setting decides that";

/// Why a line has two readings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    Parent,
    Recovery,
    Duration,
}

/// By the gap's detail, and then by node and path, the times of such lines.
#[derive(Clone, Default)]
pub struct UndecidedLines(BTreeMap<&'static str, BTreeMap<(String, String), Window>>);

impl UndecidedLines {
    /// `line` is in a timeline of the result. That marks its possible first errors itself, so they are no gap.
    pub fn add_returned_line(&mut self, line: &Line) {
        if line.placement.has_undecided_parent {
            self.add_doubt(Doubt::Parent, line);
        }
    }

    /// `line` is stitched into a timeline whose first error decides a row of the result.
    pub fn add_line(&mut self, line: &Line) {
        self.add_returned_line(line);
        if line.placement.may_be_first_error && !line.placement.is_first_error {
            self.add_doubt(Doubt::Recovery, line);
        }
    }

    fn add_doubt(&mut self, doubt: Doubt, line: &Line) {
        let file = (line.key.node.to_string(), line.content.get_path().into());
        self.add_times(doubt, file, Window::at(line.key.time));
    }

    /// `file` has a node and a path.
    pub fn add_times(&mut self, doubt: Doubt, file: (String, String), times: Window) {
        let detail = match doubt {
            Doubt::Parent => PARENT_DETAIL,
            Doubt::Recovery => RECOVERY_DETAIL,
            Doubt::Duration => DURATION_DETAIL,
        };
        let window = (self.0.entry(detail).or_default().entry(file)).or_insert(times);
        *window = window.unite(times);
    }

    pub fn add_gaps(&self, summary: &mut Summary) {
        for (detail, files) in &self.0 {
            for index in 0..summary.coverage.nodes.len() {
                let name = summary.coverage.nodes[index].node.clone();
                let node_files = files.range((name.clone(), String::new())..);
                for ((_, path), &window) in node_files.take_while(|it| it.0.0 == name) {
                    let gap = Gap {
                        window,
                        reason: GapReason::Ambiguous,
                        path: Some(path.clone()).filter(|path| !path.is_empty()),
                        round: Some(Round::Fetch),
                        detail: Some((*detail).into()),
                    };
                    let gaps = &mut summary.coverage.nodes[index].gaps;
                    match gaps.iter_mut().find(|it| it.get_key() == gap.get_key()) {
                        Some(known) => known.window = known.window.unite(window),
                        None => summary.add_gap(index, gap),
                    }
                }
            }
            if !summary.notices.iter().any(|it| it.ends_with(detail)) {
                let describe = |(node, path): &(_, _)| format!("{node}: {path} is {detail}");
                summary.notices.extend(files.keys().next().map(describe));
            }
        }
    }
}
