//! Decides which of a coordinator's records the user gets now, and where another coordinator would resume.

use super::summary::{TimelineNotes, amend_summary};
use crate::protocol::{Cursor, Losses, Resume};
use crate::statement::has_revisions;
use insitu_model::record::{Record, Status, Summary};
use insitu_model::request::Request;
use insitu_query::Micros;
use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

/// What the user has so far.
pub(super) struct Delivery {
    /// When the client started the query.
    started: Micros,
    /// `None` until the user has a record that no later revision replaces.
    pub resume: Option<Resume>,
    /// A coordinator has been asked to resume.
    pub is_resumed: bool,
    /// The hashes of the returned trace IDs. Without a lost node's events, a trace's match time can move back into a
    /// later page.
    returned_traces: HashSet<u64>,
    hasher: RandomState,
    notes: TimelineNotes,
    revision_count: u32,
}

/// What one attempt has sent that the user does not have yet.
#[derive(Default)]
pub(super) struct Held {
    /// The records that no cursor can resume after, which wait for their summary.
    records: Vec<Record>,
    pub lost: Losses,
}

impl Delivery {
    pub fn new(started: Micros) -> Delivery {
        Delivery {
            started,
            resume: None,
            is_resumed: false,
            returned_traces: HashSet::new(),
            hasher: RandomState::new(),
            notes: TimelineNotes::default(),
            revision_count: 0,
        }
    }

    /// Returns those of `records` and of the `held` ones that the user gets now.
    ///
    /// A revision is held whole, so that a coordinator that fails in the middle of one leaves no part of it behind.
    pub fn accept_records(
        &mut self,
        request: &Request,
        mut records: Vec<Record>,
        held: &mut Held,
    ) -> Vec<Record> {
        match records.last() {
            Some(Record::Summary(_)) => {
                records.splice(..0, std::mem::take(&mut held.records));
                if let Some((Record::Summary(summary), others)) = records.split_last_mut() {
                    self.notes.add_traces(others);
                    self.finish_revision(request, summary);
                }
                records
            }
            Some(Record::Line(_) | Record::Trace(_)) if !has_revisions(request) => {
                records.retain(|record| match record {
                    Record::Trace(trace) => self
                        .returned_traces
                        .insert(self.hasher.hash_one(&trace.trace_id)),
                    _ => true,
                });
                self.notes.add_traces(&records);
                self.advance_cursor(&records, held);
                records
            }
            _ => {
                held.records.append(&mut records);
                records
            }
        }
    }

    fn finish_revision(&mut self, request: &Request, summary: &mut Summary) {
        self.revision_count += 1;
        summary.revision = self.revision_count;
        if summary.status != Status::Refused {
            std::mem::take(&mut self.notes).amend_summary(summary, request);
        }
        if let Some(resume) = &self.resume {
            amend_summary(summary, request, resume, self.is_resumed);
        }
    }

    fn advance_cursor(&mut self, records: &[Record], held: &Held) {
        let cursor = match records.last() {
            Some(Record::Line(line)) => Cursor::Line(line.key.clone()),
            Some(Record::Trace(trace)) => Cursor::Trace {
                match_time: trace.match_time,
                trace_id: trace.trace_id.clone(),
            },
            _ => return,
        };
        let is_context = |record: &&Record| matches!(record, Record::Line(line) if line.is_context);
        let result_count = records.iter().filter(|record| !is_context(record)).count() as u64;
        let previous = self.resume.take();
        self.resume = Some(Resume {
            returned_count: previous.as_ref().map_or(0, |resume| resume.returned_count)
                + result_count,
            // A batch of context lines may be newer than the batch before it.
            cursor: previous
                .map(|resume| resume.cursor)
                .into_iter()
                .fold(cursor, Ord::min),
            lost: held.lost.clone(),
            started: self.started,
        });
    }
}
