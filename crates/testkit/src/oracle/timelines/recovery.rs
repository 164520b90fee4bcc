//! The errors that a request has recovered from, by the order and the spans of its timeline.

use crate::answer::{Line, Marks, Span};
use regex::Regex;
use std::collections::BTreeSet;
use std::sync::LazyLock;

/// Occurs in every line that reports a failure below the level `warn`, and in some others.
static FAILURE_HINT: LazyLock<Regex> = LazyLock::new(|| {
    let words = "fail|err|exception|roll|abort|cancel|timed|deadline|denied|declined|refused|rejected|unavailable";
    Regex::new(&format!(r"(?i){words}|internal|unknown|\b[45]\d\d\b")).expect("the regex is valid")
});

/// Occurs only in lines that report a failure.
static FAILURE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#" (failed|declined|refused)( |"[,}]|$)|\bstatus(=|":)[45]\d\d\b"#)
        .expect("the regex is valid")
});

/// Occurs in every error that announces a retry.
static RETRY_HINT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("(?i)retry|trying again").expect("the regex is valid"));

/// Occurs in every line that reports a success.
static SUCCESS_HINT: LazyLock<Regex> = LazyLock::new(|| {
    let status = r"(status|code|completed|HTTP/[0-9.]+)\W{1,6}(true|[23]\d\d)\b";
    Regex::new(&format!(
        r"(?i)succe|served|\bok\b|recovered|all done|{status}"
    ))
    .expect("the regex is valid")
});

pub fn may_announce_retry(text: &str) -> bool {
    RETRY_HINT.is_match(text)
}

pub fn may_report_success(text: &str) -> bool {
    SUCCESS_HINT.is_match(text)
}

/// A timeline's events in order, each with what the timeline says of it.
pub(super) struct Recoveries<'a> {
    pub events: Vec<(&'a Line, Marks)>,
    pub spans: &'a [Span],
}

impl Recoveries<'_> {
    /// The indexes of the errors that the request may have recovered from.
    pub fn list_possible(&self) -> BTreeSet<usize> {
        let mut recovered = BTreeSet::new();
        for origin in self.list_errors(0) {
            let path = self.list_path(self.events[origin].1.span);
            if let Some(success) = self.find_reported_success(origin) {
                recovered.insert(origin);
                // A caller's error that announces the retry goes with it, but must stay a marked candidate.
                recovered.extend(self.list_errors(origin).filter(|error| {
                    let (line, marks) = self.events[*error];
                    *error < success
                        && marks.possible_first_error
                        && path[1..].contains(&marks.span)
                        && line.text.as_deref().is_some_and(may_announce_retry)
                }));
            }
            let mut failures = self.list_foreign_errors(origin).rev();
            if let Some(failure) =
                failures.find(|failure| self.has_recovered(origin, *failure, false))
            {
                let belongs_to_origin = |error: &usize| {
                    self.is_same_service(origin, *error)
                        || path.contains(&self.events[*error].1.span)
                };
                let errors = self
                    .list_errors(origin)
                    .take_while(|error| *error < failure);
                recovered.extend(errors.filter(belongs_to_origin));
            }
        }
        recovered
    }

    /// Whether the request has recovered from the error at `origin`. `possible` is [`Self::list_possible`].
    pub fn is_certain(&self, origin: usize, possible: &BTreeSet<usize>) -> bool {
        let failure = self.list_foreign_errors(origin).next();
        failure.is_some_and(|failure| {
            !possible.contains(&failure) && self.has_recovered(origin, failure, true)
        })
    }

    /// Whether a later event may report a retry's progress for the error at `origin`, in any order with
    /// the other services' events.
    /// A caller's error that announces the retry goes with its callee's.
    pub fn may_have_evidence(&self, origin: usize) -> bool {
        (self.events[origin].0.text.as_deref()).is_some_and(may_announce_retry)
            || (origin..self.events.len()).any(|index| {
                let line = self.events[index].0;
                self.is_same_service(origin, index)
                    && !matches!(line.level.as_deref(), Some("warn" | "error" | "fatal"))
                    && !(line.text.as_deref()).is_some_and(|text| FAILURE.is_match(text))
            })
    }

    /// The index at which the service of the error at `origin` may report a success: of a retry that an error announces, or
    /// before another error of its own.
    fn find_reported_success(&self, origin: usize) -> Option<usize> {
        let own_events = (origin..self.events.len()).filter(|it| self.is_same_service(origin, *it));
        let mut from_success = own_events.skip_while(|index| {
            let line = self.events[*index].0;
            matches!(line.level.as_deref(), Some("warn" | "error" | "fatal"))
                || !line.text.as_deref().is_none_or(may_report_success)
        });
        let is_retried = |success: usize| {
            let mut errors = self
                .list_errors(origin)
                .take_while(|error| *error < success);
            errors.any(|error| {
                self.events[error]
                    .0
                    .text
                    .as_deref()
                    .is_none_or(may_announce_retry)
            })
        };
        from_success
            .find(|&index| self.list_errors(index).next() == Some(index) || is_retried(index))
    }

    fn list_errors(&self, start: usize) -> impl DoubleEndedIterator<Item = usize> {
        let is_error = |index: &usize| {
            matches!(
                self.events[*index].0.level.as_deref(),
                Some("error" | "fatal")
            )
        };
        (start..self.events.len()).filter(is_error)
    }

    /// The errors after `origin` in other services.
    fn list_foreign_errors(&self, origin: usize) -> impl DoubleEndedIterator<Item = usize> {
        (self.list_errors(origin)).filter(move |error| !self.is_same_service(origin, *error))
    }

    fn is_same_service(&self, left: usize, right: usize) -> bool {
        self.events[left].0.service == self.events[right].0.service
    }

    /// `span` and its ancestors, the innermost first.
    fn list_path(&self, span: usize) -> Vec<usize> {
        let find_parent = |span: &usize| {
            (self.spans[..*span].iter()).rposition(|other| other.depth < self.spans[*span].depth)
        };
        std::iter::successors(Some(span), find_parent).collect()
    }

    /// Without `is_strict`, ties of time and doubtful texts count as a recovery.
    fn has_recovered(&self, origin: usize, failure: usize, is_strict: bool) -> bool {
        let own_errors = (self.list_errors(origin))
            .filter(|error| *error < failure && self.is_same_service(origin, *error));
        let start = if is_strict {
            own_errors.max().unwrap_or(origin)
        } else {
            origin
        };
        let progress = Vec::from_iter((start..failure).filter(|index| {
            let line = self.events[*index].0;
            let failure = if is_strict { &FAILURE_HINT } else { &FAILURE };
            let is_failure = (line.text.as_ref()).map_or(is_strict, |text| failure.is_match(text));
            !is_failure && !matches!(line.level.as_deref(), Some("warn" | "error" | "fatal"))
        }));
        let path = self.list_path(self.events[origin].1.span);
        let failure_path = self.list_path(self.events[failure].1.span);
        // The spans between the failure and the innermost span that it shares with the origin.
        let call_length = failure_path.iter().position(|span| path.contains(span));
        let call_length = call_length.filter(|length| *length > 0);

        let get_offset = |index: usize| self.events[index].1.offset_ms.0;
        let is_tied_with_success = |index: usize| {
            (progress.iter()).any(|own| {
                self.is_same_service(origin, *own) && get_offset(*own) - get_offset(index) < 1.01
            })
        };
        let success = (progress.iter()).find(|index| self.is_same_service(origin, **index));
        let has_succeeded = success.is_some_and(|success| {
            let has_later_progress = (progress.iter()).any(|index| {
                !self.is_same_service(origin, *index)
                    && (index > success || !is_strict && is_tied_with_success(*index))
            });
            has_later_progress || call_length.is_some() && !self.spans[failure_path[0]].inferred
        });
        let has_new_call = call_length.is_some_and(|length| {
            let call_start = self.spans[failure_path[length - 1]].offset_ms;
            (progress.iter().map(|index| self.events[*index])).any(|(_, marks)| {
                marks.span == failure_path[length] && (!is_strict || marks.offset_ms.0 < call_start)
            })
        });
        has_succeeded || has_new_call
    }
}
