//! Recognises the IDs that a record quotes from another system's answer.

use crate::fields::meaning::fold_name;
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::id::carrier::Carrier;
use crate::tables::equals_any;
use crate::tables::names::{
    API_REQUEST_NAME, API_REQUEST_PREFIX, PROBLEM_MEMBERS, PROBLEM_TRACE_NAME, RESPONSE_OBJECTS,
    SDK_ERROR_NAMES, SDK_REQUEST_NAME, SENT_REQUEST_OBJECTS,
};
use crate::{Field, Role};

/// Whether `text` has a JSON member called `name`.
fn has_member(text: &[u8], name: &[u8]) -> bool {
    memchr::memmem::find_iter(text, name).any(|start| {
        text[..start].ends_with(b"\"") && text[start + name.len()..].starts_with(b"\":")
    })
}

impl Record<'_> {
    /// Whether the request ID is that of an SDK's error whose members the record has at the top level.
    #[inline]
    pub(super) fn has_sdk_request_id(&self) -> bool {
        let Some(request) = self.get_field(Role::RequestId) else {
            return false;
        };
        let mut names = self.fields.iter().map(|field| field.name);
        if self.get_rank(Role::RequestId) != Rank::new(Origin::Record, priority::CARRIER) {
            false
        } else if request.name == SDK_REQUEST_NAME.as_bytes() {
            names.any(|name| equals_any(name, &SDK_ERROR_NAMES))
        } else {
            request.name == API_REQUEST_NAME.as_bytes()
                && request.value.starts_with(API_REQUEST_PREFIX.as_bytes())
                && names.any(|name| name != request.name && fold_name(name) == b"requestid")
        }
    }

    /// Whether the record has a request ID of its own, and its trace ID is from the answer to a failed call.
    #[inline]
    pub(super) fn has_response_trace_id(&self) -> bool {
        let (Some(trace), Some(request)) = (
            self.get_field(Role::TraceId),
            self.get_field(Role::RequestId),
        ) else {
            return false;
        };
        self.get_rank(Role::RequestId).get_priority() > priority::PAYLOAD
            && match self.get_rank(Role::TraceId) {
                rank if rank == Rank::new(Origin::Record, priority::FOREIGN) => {
                    let mut objects = trace.name.split(|&byte| byte == b'.');
                    objects
                        .clone()
                        .any(|object| RESPONSE_OBJECTS.contains(object))
                        && !objects.any(|object| SENT_REQUEST_OBJECTS.contains(object))
                }
                rank => {
                    rank < Rank::new(Origin::Record, 0) && self.is_problem_trace(trace, request)
                }
            }
    }

    /// Whether `trace` is the record's only trace ID, and is the `traceparent` in quoted problem details that lack `request`.
    fn is_problem_trace(&self, trace: &Field<'_>, request: &Field<'_>) -> bool {
        let message = self.canonical.message.unwrap_or_default();
        let request_key = request.name.rsplit(|&byte| byte == b'.').next();
        trace.name == PROBLEM_TRACE_NAME.as_bytes()
            && self.more_trace_ids.is_empty()
            && Carrier::parse_traceparent(trace.value).is_some()
            && has_member(message, trace.name)
            && !request_key.is_some_and(|key| !key.is_empty() && has_member(message, key))
            && (PROBLEM_MEMBERS.iter()).all(|name| has_member(message, name.as_bytes()))
    }
}
