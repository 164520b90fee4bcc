//! Computes the true answer of a query from the generator's model, without reading a log.

mod check;
mod claims;
mod evaluate;
mod step;
#[cfg(test)]
mod tests;

pub use claims::Claim;
pub use step::Step;

use insitu_generator::{Fleet, Manifest, Micros, Request};
use insitu_testkit::Query;
use std::ops::Range;

pub struct Model {
    pub fleet: Fleet,
    /// The clock times that the logs hold or, with live writers, will hold.
    pub history: Range<Micros>,
}

/// A query, and what the model needs to answer it.
#[derive(Clone, Debug)]
pub struct ModelQuery {
    pub query: Query,
    subject: Subject,
    /// Events from this time on may not have been on disk when the query started.
    pub written_until: Micros,
}

#[derive(Clone, Debug)]
enum Subject {
    Lines(Step),
    Traces(Vec<Step>),
    Trace(Request),
}

impl Model {
    pub fn from_manifest(manifest: Manifest) -> anyhow::Result<Model> {
        Ok(Model {
            fleet: Fleet::new(manifest.config)?,
            history: manifest.since..manifest.until,
        })
    }

    pub fn format_trace_id(&self, request: &Request) -> String {
        format!(
            "{:032x}",
            self.fleet.get_trace_id(request).unwrap_or_default()
        )
    }

    /// The ID of the trace that the proxy's lines of `request` form if no line links them.
    fn format_request_id(&self, request: &Request) -> String {
        let trace_id = self.fleet.get_trace_id(request).unwrap_or_default();
        format!("{:032x}", insitu_generator::get_request_id(trace_id))
    }

    /// The number of requests with a trace of their own that start in the whole seconds of `window`.
    pub fn count_traces(&self, window: &Range<Micros>) -> u64 {
        let [first, end] = [window.start, window.end].map(|time| time / insitu_generator::SECOND);
        let flows = (0..self.fleet.flows.len())
            .filter(|&flow| self.fleet.flows[flow].has_trace_per_request());
        let batches = flows.flat_map(|flow| {
            (first..end).map(move |second| self.fleet.list_requests(flow, second))
        });
        batches.map(|batch| batch.len() as u64).sum()
    }

    /// A successful checkout that starts in the first second from `time` on that has one. `selector` picks
    /// among that second's requests.
    pub fn find_checkout(&self, time: Micros, selector: usize) -> Request {
        let mut batches =
            (time / insitu_generator::SECOND..).map(|second| self.fleet.list_requests(0, second));
        let request = batches.find_map(|mut batch| batch.nth(selector.checked_rem(batch.len())?));
        request.expect("the range of seconds has no end")
    }
}

impl ModelQuery {
    fn new(query: Query, subject: Subject) -> ModelQuery {
        ModelQuery {
            query,
            subject,
            written_until: Micros::MAX,
        }
    }

    pub fn search(step: Step, window: Range<Micros>) -> ModelQuery {
        ModelQuery::new(
            Query::search(&step.to_string(), window),
            Subject::Lines(step),
        )
    }

    /// `pattern` has one `{}` for each of `steps`. The hot trace must not match it.
    pub fn traces(pattern: &str, steps: Vec<Step>, window: Range<Micros>) -> ModelQuery {
        let text = steps.iter().fold(pattern.to_owned(), |text, step| {
            text.replacen("{}", &format!("{{{step}}}"), 1)
        });
        ModelQuery::new(Query::traces(&text, window), Subject::Traces(steps))
    }

    pub fn trace(model: &Model, request: Request, window: Range<Micros>) -> ModelQuery {
        ModelQuery::new(
            Query::trace(&model.format_trace_id(&request), window),
            Subject::Trace(request),
        )
    }

    pub fn flagship(window: Range<Micros>) -> ModelQuery {
        ModelQuery::traces(
            "({} times 2 within 2s) then {}",
            vec![Step::RETRY, Step::FAILURE],
            window,
        )
    }
}
