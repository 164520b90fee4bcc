//! Decides which of a coordinator's records the user gets now, and where another coordinator would resume.

use super::best_revision::BestRevision;
use super::returned_lines::{PrecedingCounts, ReturnedLines};
use super::returned_traces::{ResumeCheck, ReturnedTraces};
use super::summary::{TimelineNotes, amend_summary};
use insitu_model::coverage::GapReason;
use insitu_model::record::{LineKey, Record, Status, Summary, Trace, compare_results};
use insitu_model::request::{Operation, Request};
use insitu_protocol::statement::has_revisions;
use insitu_protocol::{FileLength, Losses, MatchRange, Resume, ResumeCursor};
use insitu_query::Micros;

/// What the user has so far.
pub(super) struct ReturnedRecords {
    /// When the client started the query.
    started: Micros,
    /// `None` until the user has a record that no later revision replaces.
    pub resume: Option<Resume>,
    returned_lines: ReturnedLines,
    returned_traces: ReturnedTraces,
    notes: TimelineNotes,
    revision_count: u32,
    best_revision: BestRevision,
}

/// What one attempt has sent that the user does not have yet.
#[derive(Default)]
pub(super) struct BufferedRecords {
    /// The records that no cursor can resume after, which wait for their summary.
    records: Vec<Record>,
    pub lost: Losses,
    pub file_lengths: Vec<(String, Vec<FileLength>)>,
    resume_check: ResumeCheck,
    preceding_counts: PrecedingCounts,
    has_records: bool,
    /// That of the earlier attempts' records, once this one `has_records`.
    first_cursor: Option<ResumeCursor>,
}

impl ReturnedRecords {
    pub fn new(started: Micros) -> ReturnedRecords {
        ReturnedRecords {
            started,
            resume: None,
            returned_lines: ReturnedLines::default(),
            returned_traces: ReturnedTraces::default(),
            notes: TimelineNotes::default(),
            revision_count: 0,
            best_revision: BestRevision::default(),
        }
    }

    /// Whether the user has a revision or a part of the result.
    pub fn has_records(&self) -> bool {
        self.resume.is_some() || !self.best_revision.is_empty()
    }

    /// Notes those of the `matches` before the cursor that the user lacks.
    pub fn check_preceding_matches(&self, matches: Vec<[u8; 8]>, buffered: &mut BufferedRecords) {
        let fingerprints = matches.into_iter().map(u64::from_le_bytes);
        (self.returned_traces).check_matches(fingerprints, &mut buffered.resume_check);
    }

    pub fn count_preceding_lines(&self, keys: Vec<LineKey>, buffered: &mut BufferedRecords) {
        (self.returned_lines).count_preceding_lines(keys, &mut buffered.preceding_counts);
    }

    /// Like [`ReturnedRecords::accept_records`], for one page of `traces` with their fingerprints. Drops those of earlier pages.
    pub fn accept_traces(
        &mut self,
        request: &Request,
        mut traces: Vec<(u64, Trace)>,
        buffered: &mut BufferedRecords,
    ) -> Vec<Record> {
        if !has_revisions(request) {
            traces.retain(|(fingerprint, _)| !self.returned_traces.contains(*fingerprint));
            for (fingerprint, trace) in &traces {
                let event_times = trace.events.iter().map(|line| line.key.time);
                // In another order, a lost node can move any trace to a later page.
                let is_newest_first = request.options.get_sort_key(0, None).is_none();
                let earliest_time = event_times.min().filter(|_| !trace.is_truncated);
                let earliest_time = earliest_time.filter(|_| is_newest_first);
                let times = (earliest_time.unwrap_or(Micros::MIN), trace.match_time);
                (self.returned_traces).add_trace(*fingerprint, times);
            }
        }
        let records = traces.into_iter().map(|(_, trace)| Record::Trace(trace));
        self.accept_records(request, records.collect(), buffered)
    }

    /// Returns those of `records` and of the `buffered` ones that the user gets now.
    ///
    /// A revision is buffered whole, so that a coordinator that fails in the middle of one leaves no part of it behind.
    pub fn accept_records(
        &mut self,
        request: &Request,
        mut records: Vec<Record>,
        buffered: &mut BufferedRecords,
    ) -> Vec<Record> {
        // Context is merged newest first.
        let needs_sorting = request.options.is_reversed
            && matches!(request.operation, Operation::Search { context: 1.., .. });
        if !std::mem::replace(&mut buffered.has_records, true) {
            buffered.first_cursor = self.resume.as_ref().map(|resume| resume.cursor.clone());
            match self.resume {
                Some(_) => self.returned_lines.begin_resumption(),
                None => {
                    self.returned_lines =
                        ReturnedLines::new(std::mem::take(&mut buffered.file_lengths))
                }
            }
        }
        let is_streamed = !has_revisions(request) && !needs_sorting;
        if is_streamed {
            if let Some(ResumeCursor::Line(cursor)) = &buffered.first_cursor
                && (buffered.lost.gaps.iter()).any(|(_, gap)| gap.reason == GapReason::Gone)
            {
                self.returned_lines.remove_edited_ties(&mut records, cursor);
            }
            self.returned_lines.remove_repeated_lines(&mut records);
        }
        match records.last() {
            Some(Record::Summary(_)) => {
                records.splice(..0, std::mem::take(&mut buffered.records));
                if let Some((Record::Summary(summary), others)) = records.split_last_mut() {
                    if needs_sorting {
                        others.sort_by_cached_key(|record| {
                            record.as_line().map(|line| line.key.clone())
                        });
                    }
                    self.notes.add_traces(others);
                    self.finish_revision(request, summary, buffered);
                }
                self.best_revision.choose_revision(records)
            }
            Some(Record::Line(_) | Record::Trace(_)) if is_streamed => {
                self.notes.add_traces(&records);
                self.advance_cursor(request, &records, buffered);
                records
            }
            _ => {
                buffered.records.append(&mut records);
                records
            }
        }
    }

    fn finish_revision(
        &mut self,
        request: &Request,
        summary: &mut Summary,
        buffered: &BufferedRecords,
    ) {
        let (sent_count, notes) = (summary.returned, std::mem::take(&mut self.notes));
        self.revision_count += 1;
        summary.revision = self.revision_count;
        if summary.status != Status::Refused {
            notes.amend_summary(summary, request);
        }
        if let Some(resume) = &self.resume {
            let has_skipped_trace = buffered.resume_check.has_skipped_trace();
            // The coordinator counts a repeated trace towards the limit.
            let is_cut_early =
                request.options.limit == Some(sent_count) && resume.returned_count < sent_count;
            amend_summary(summary, request, resume, has_skipped_trace || is_cut_early);
            if buffered.first_cursor.is_some() {
                notes.amend_resumed_summary(summary, request, resume);
                self.returned_lines
                    .amend_summary(summary, resume, &buffered.preceding_counts);
            }
        }
    }

    fn advance_cursor(
        &mut self,
        request: &Request,
        records: &[Record],
        buffered: &BufferedRecords,
    ) {
        let cursor = match records.last() {
            Some(Record::Line(line)) => ResumeCursor::Line(line.key.clone()),
            Some(Record::Trace(trace)) => ResumeCursor::Trace {
                match_time: (request.options)
                    .get_sort_key(trace.match_time, trace.get_duration())
                    .unwrap_or(trace.match_time),
                trace_id: trace.trace_id.clone(),
            },
            _ => return,
        };
        let is_context = |record: &&Record| matches!(record, Record::Line(line) if line.is_context);
        let result_count = records.iter().filter(|record| !is_context(record)).count() as u64;
        let mut previous = self.resume.take();
        let mut returned_matches = (previous.as_mut()).and_then(|it| it.returned_matches.take());
        if let Operation::Search { context: 1.., .. } = request.operation {
            let lines = records.iter().filter_map(Record::as_line);
            for line in lines.filter(|line| !line.is_context) {
                let newest =
                    returned_matches.map_or_else(|| line.key.clone(), |range| range.newest);
                let oldest = line.key.clone();
                returned_matches = Some(MatchRange { newest, oldest });
            }
        }
        self.resume = Some(Resume {
            returned_matches,
            returned_count: previous.as_ref().map_or(0, |resume| resume.returned_count)
                + result_count,
            // A batch of context lines may be newer than the batch before it.
            cursor: previous
                .map(|resume| resume.cursor)
                .into_iter()
                .fold(cursor, |left, right| {
                    choose_later_cursor(request, left, right)
                }),
            lost: buffered.lost.clone(),
            started: self.started,
        });
    }
}

fn choose_later_cursor(request: &Request, left: ResumeCursor, right: ResumeCursor) -> ResumeCursor {
    std::cmp::max_by(left, right, |left, right| match (left, right) {
        (
            ResumeCursor::Trace {
                match_time,
                trace_id,
            },
            ResumeCursor::Trace {
                match_time: other_time,
                trace_id: other_id,
            },
        ) => (request.options).compare_traces((*match_time, trace_id), (*other_time, other_id)),
        _ => compare_results(left, right, request.options.is_reversed),
    })
}
