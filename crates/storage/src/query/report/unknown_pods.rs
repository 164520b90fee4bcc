//! Adds a gap for each container's log whose pod's labels are unknown, if those can change an answer.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Batch, Projection, Selection, Sink};
use crate::snapshot::log_file::LogFile;
use insitu_logfiles::ReadError;
use insitu_query::filter::{Filter, Target};
use insitu_query::time::Window;
use std::ops::ControlFlow;

const UNKNOWN_LABELS_DETAIL: &str = "the labels of its pod are unknown; they need `kubernetes.pod_labels = true`, \
     a path below /var/log/pods, and an answer of the API server while the pod exists";

struct GapSink<'a> {
    snapshot: &'a NodeSnapshot,
    window: Window,
}

impl Sink for GapSink<'_> {
    fn accept(&self, file: &LogFile, _batch: &mut Batch) -> ControlFlow<()> {
        if file.get_fields().has_unknown_pod_labels {
            let error = ReadError::Ambiguous(UNKNOWN_LABELS_DETAIL.into());
            let mut findings = self.snapshot.findings.lock();
            findings.add_gap(Some(file.get_stream_path()), self.window, &error);
        }
        ControlFlow::Continue(())
    }
}

impl NodeSnapshot {
    pub(super) fn report_unknown_pods(&self, selection: &Selection<'_>) {
        let projects_label = (selection.projection.targets.iter()).any(Target::is_pod_label);
        for &(filter, window) in &selection.steps {
            if !projects_label && !filter.tests_pod_label() {
                continue;
            }
            let fields = self.files.iter().map(LogFile::get_fields);
            let paths = Vec::from_iter(
                (fields.filter(|fields| fields.has_unknown_pod_labels))
                    .map(|fields| Filter::from_value(Target::Path, &fields.path)),
            );
            if paths.is_empty() {
                return;
            }
            let relaxed = filter.relax(&|predicate| predicate.target.is_pod_label());
            let candidates = Filter::And(vec![Filter::Or(paths), relaxed]);
            let probe = Selection {
                ids: selection.ids,
                ..Selection::from_filter(&candidates, window, Projection::default())
            };
            let sink = GapSink {
                snapshot: self,
                window,
            };
            let key = format!("{candidates:?} {:?}", selection.ids);
            self.check_once(key, window, || self.select_in_windows(&probe, &sink));
        }
    }
}
