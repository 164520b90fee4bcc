//! Bounds what the API's requests hold at the same time: their number, and the bytes of their whole results.

use crate::connections::Activity;
use crate::error::ApiError;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::StatusCode;
use axum::response::Response;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Of all callers, with those whose readers have paused.
const MAX_REQUESTS: usize = 256;
const MAX_CALLER_REQUESTS: usize = MAX_REQUESTS / 2;
/// A caller may have this many even beyond [`MAX_REQUESTS`].
const GUARANTEED_REQUESTS: usize = 8;
/// For the records of one request whose response is one document.
const MAX_RESULT_MEBIBYTES: usize = 128;
/// For those of all requests together. The first MiB of each is free.
const TOTAL_RESULT_MEBIBYTES: usize = 2 * MAX_RESULT_MEBIBYTES;
/// Requests may wait for each other's memory, so one of them must give up.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(5);

tokio::task_local! {
    static CURRENT_REQUEST: Arc<AdmittedRequest>;
}

pub(crate) struct RequestLimits {
    /// By user name. `None` is the token.
    request_counts: Mutex<BTreeMap<Option<String>, usize>>,
    /// In MiB.
    result_memory: Arc<Semaphore>,
}

/// It lives until its response has been written.
struct AdmittedRequest {
    limits: Arc<RequestLimits>,
    user: Option<String>,
    /// The bytes of its records, and the permits for them.
    memory: Mutex<(usize, Vec<OwnedSemaphorePermit>)>,
    _activity: Option<Activity>,
}

impl Default for RequestLimits {
    fn default() -> RequestLimits {
        RequestLimits {
            request_counts: Mutex::default(),
            result_memory: Arc::new(Semaphore::new(TOTAL_RESULT_MEBIBYTES)),
        }
    }
}

impl RequestLimits {
    /// Runs `handler` as a request of `user`, unless that has too many. `activity` lasts until the end of the response.
    pub async fn run_request(
        self: &Arc<Self>,
        user: Option<String>,
        activity: Option<Activity>,
        handler: impl Future<Output = Response>,
    ) -> Result<Response, ApiError> {
        self.count_request(&user)?;
        let request = Arc::new(AdmittedRequest {
            limits: self.clone(),
            user,
            memory: Mutex::default(),
            _activity: activity,
        });
        let response = CURRENT_REQUEST.scope(request.clone(), handler).await;
        Ok(response.map(|body| Body::new(RequestBody { body, request })))
    }

    fn count_request(&self, user: &Option<String>) -> Result<(), ApiError> {
        let mut counts = self.request_counts.lock();
        let total_count: usize = counts.values().sum();
        let count = counts.entry(user.clone()).or_default();
        if *count >= MAX_CALLER_REQUESTS
            || (*count >= GUARANTEED_REQUESTS && total_count >= MAX_REQUESTS)
        {
            return Err(ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                format!(
                    "this caller has {count} open requests, and the limit is {MAX_CALLER_REQUESTS} for one and {MAX_REQUESTS} for all"
                ),
            ));
        }
        *count += 1;
        Ok(())
    }
}

impl Drop for AdmittedRequest {
    fn drop(&mut self) {
        let mut counts = self.limits.request_counts.lock();
        counts
            .entry(self.user.take())
            .and_modify(|count| *count -= 1);
        counts.retain(|_, count| *count > 0);
    }
}

/// Keeps the current request admitted, and its connection open, beyond its response. It is for a WebSocket.
pub(crate) fn extend_request() -> impl Send + use<> {
    CURRENT_REQUEST.try_get().ok()
}

/// Adds `byte_count` to the memory of the current request. The error names the limit that it would exceed.
pub(crate) async fn reserve_result_memory(byte_count: usize) -> Result<(), String> {
    let Ok(request) = CURRENT_REQUEST.try_get() else {
        return Ok(());
    };
    let (previous_bytes, total_bytes) = {
        let (total_bytes, _) = &mut *request.memory.lock();
        *total_bytes += byte_count;
        (*total_bytes - byte_count, *total_bytes)
    };
    if total_bytes > MAX_RESULT_MEBIBYTES << 20 {
        return Err(format!(
            "the result exceeds the limit of {MAX_RESULT_MEBIBYTES} MiB for one response; lower the limit of the query, or use /api/v1"
        ));
    }
    let permit_count = ((total_bytes >> 20) - (previous_bytes >> 20)) as u32;
    if permit_count > 0 {
        let acquire = (request.limits.result_memory.clone()).acquire_many_owned(permit_count);
        let Ok(Ok(permit)) = tokio::time::timeout(MEMORY_TIMEOUT, acquire).await else {
            return Err(format!(
                "other responses hold the server's {TOTAL_RESULT_MEBIBYTES} MiB for results; try again"
            ));
        };
        request.memory.lock().1.push(permit);
    }
    Ok(())
}

struct RequestBody {
    body: Body,
    request: Arc<AdmittedRequest>,
}

/// A whole document is one frame, which outlives its body while the client reads it.
struct RequestFrame {
    bytes: Bytes,
    _request: Arc<AdmittedRequest>,
}

impl AsRef<[u8]> for RequestFrame {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for RequestBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let poll = Pin::new(&mut self.body).poll_frame(context);
        let attach_request = |bytes| {
            let _request = self.request.clone();
            Bytes::from_owner(RequestFrame { bytes, _request })
        };
        poll.map_ok(|frame| frame.map_data(attach_request))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::response::IntoResponse;

    /// The body is the error of the reservation.
    async fn run_request(
        limits: &Arc<RequestLimits>,
        user: &str,
        mebibytes: usize,
    ) -> Option<Response> {
        let handler = async {
            let result = reserve_result_memory(mebibytes << 20).await;
            result.err().unwrap_or_default().into_response()
        };
        limits
            .run_request(Some(user.into()), None, handler)
            .await
            .ok()
    }

    #[tokio::test]
    async fn open_responses_of_some_callers_lock_no_other_out() {
        let (limits, mut responses) = (Arc::default(), Vec::new());
        for (user, expected_count) in [
            ("a", MAX_CALLER_REQUESTS),
            ("b", MAX_CALLER_REQUESTS),
            ("c", GUARANTEED_REQUESTS),
        ] {
            for _ in 0..expected_count {
                responses.push(run_request(&limits, user, 0).await.unwrap());
            }
            assert!(run_request(&limits, user, 0).await.is_none());
        }
        responses.clear();
        assert!(limits.request_counts.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn results_hold_their_memory_until_they_are_written() {
        let (limits, mut responses) = (Arc::default(), Vec::new());
        let has_error = |response: &Response| response.body().size_hint().lower() > 0;
        for (mebibytes, expected) in [
            (129, true),
            (128, false),
            (128, false),
            (1, true),
            (0, false),
        ] {
            responses.push(run_request(&limits, "a", mebibytes).await.unwrap());
            assert_eq!(
                responses.last().map(has_error),
                Some(expected),
                "{mebibytes}"
            );
        }
        responses.clear();
        assert!(!has_error(&run_request(&limits, "a", 128).await.unwrap()));
    }
}
