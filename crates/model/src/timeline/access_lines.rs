//! What a line that reports a whole request says of its outcome, and of the instant that its timestamp stands for.

use super::OutlineEvent;
use super::logged_duration::find_duration_field;
use insitu_formats::{Event, Field, LineFormat, Role, is_in_brackets};
use insitu_query::{Dating, Micros, RequestTiming, Resolution};

/// The names of the status of an HTTP response.
pub const STATUS_NAMES: [&str; 9] = [
    "status",
    "status_code",
    "statusCode",
    "StatusCode",
    "res.statusCode",
    "http.status",
    "http.status_code",
    "http.response.status_code",
    "httpRequest.status",
];

/// The first digit of each HTTP status that `event` has.
fn list_status_classes(event: &Event<'_>) -> impl Iterator<Item = u8> {
    event.fields().filter_map(|field| match *field.value {
        [class @ b'1'..=b'5', b'0'..=b'9', b'0'..=b'9'] => (STATUS_NAMES.iter())
            .any(|name| name.as_bytes() == field.name)
            .then_some(class),
        _ => None,
    })
}

pub fn has_server_error_status(event: &Event<'_>) -> bool {
    list_status_classes(event).any(|class| class == b'5')
}

/// The resolution of `event`, with a [`RequestTiming`] if it needs one.
#[inline]
pub fn get_event_resolution(event: &Event<'_>) -> Resolution {
    let has_timestamp = event.resolution == event.resolution.get_unit();
    let time_field = event.fields().find(|field| field.role == Role::Time);
    let may_have_timing = |field: &Field<'_>| {
        has_timestamp
            && (event.format == LineFormat::Access
                || field.name.starts_with(b"start")
                || !field.name.is_empty()
                    && (event.level.is_none() || event.resolution == Resolution::Second))
    };
    (time_field.filter(may_have_timing))
        .and_then(|time_field| find_request_timing(event, time_field))
        .map_or(event.resolution, Resolution::Request)
}

#[inline(never)]
fn find_request_timing(event: &Event<'_>, time_field: Field<'_>) -> Option<RequestTiming> {
    let has_status = list_status_classes(event).next().is_some();
    if !has_status && event.format != LineFormat::Access && !time_field.name.starts_with(b"start") {
        return None;
    }
    let (duration, duration_field) = find_duration_field(event)?;
    let is_whole_second = event.resolution.is_whole_second();
    // An application's logger has a level and a message, and reads the clock when it writes.
    let has_access_time = match event.format {
        LineFormat::Access => {
            time_field.value.get(2) == Some(&b'/') && is_in_brackets(event.raw, time_field.value)
        }
        LineFormat::Json | LineFormat::Logfmt | LineFormat::Ltsv => {
            event.level.is_none()
                && event.envelope.is_none()
                && !(event.fields()).any(|it| it.role == Role::Message && !it.name.is_empty())
        }
        _ => false,
    };
    let is_access_line =
        has_access_time || has_status && (event.level.is_none() || event.message.is_empty());
    let dating = match () {
        () if duration.starts_at_event => Dating::Start,
        () if has_access_time
            && !duration_field.is_some_and(|it| is_from_nginx(it, duration.length)) =>
        {
            Dating::StartOrEnd
        }
        () if is_access_line && is_whole_second => Dating::End,
        () => return None,
    };
    Some(RequestTiming::new(dating, is_whole_second, duration.length))
}

/// nginx dates a request at its end, and logs its `length` in seconds with three decimals.
fn is_from_nginx(field: Field<'_>, length: Micros) -> bool {
    matches!(field.name, b"rt" | b"request_time")
        || (field.value).starts_with(format!("{:.3}", length as f64 / 1e6).as_bytes())
}

/// Dates each line of [`Dating::StartOrEnd`] at its request's start, if that leaves less of the other `events` outside the request.
pub(super) fn choose_datings(events: &mut [OutlineEvent]) {
    let is_undecided = |event: &OutlineEvent| {
        (event.resolution.get_request_timing())
            .is_some_and(|it| it.get_dating() == Dating::StartOrEnd)
    };
    let others = (events.iter().filter(|event| !is_undecided(event)))
        .map(|event| event.get_range(event.time));
    let Some((first, last)) =
        others.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
    else {
        return;
    };
    for event in events.iter_mut().filter(|event| is_undecided(event)) {
        let latest_time = event.time + event.resolution.as_micros();
        if let Some(duration) = &mut event.duration {
            let measure_union = |shift: Micros| {
                last.max(event.time + shift) - first.min(latest_time + shift - duration.length)
            };
            duration.starts_at_event = measure_union(duration.length) < measure_union(0);
        }
    }
}
