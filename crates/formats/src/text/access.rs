//! The fields of HTTP access logs, found around the quoted request line.

use crate::Role;
use crate::fields::names::{Meaning, priority};
use crate::fields::record::Record;
use crate::scan::{find_any, find_closing_quote, skip_while};
use crate::trace_id::{is_hex_id, is_uuid};

/// The words and quoted strings of a line, with whether each is quoted.
#[derive(Clone)]
struct Tokens<'a> {
    line: &'a [u8],
    index: usize,
}

impl<'a> Iterator for Tokens<'a> {
    type Item = (&'a [u8], bool);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let start = skip_while(self.line, self.index, |byte| byte == b' ');
        if *self.line.get(start)? == b'"' {
            let (quote, _) = find_closing_quote(self.line, start + 1)?;
            self.index = quote + 1;
            return Some((&self.line[start + 1..quote], true));
        }
        self.index = find_any(self.line, start, [b' ']);
        Some((&self.line[start..self.index], false))
    }
}

impl<'a> Tokens<'a> {
    fn take_if(&mut self, accept: impl FnOnce(&[u8], bool) -> bool) -> Option<&'a [u8]> {
        let mut copy = self.clone();
        let (text, is_quoted) = copy.next()?;
        accept(text, is_quoted).then(|| {
            *self = copy;
            text
        })
    }

    fn take_number(&mut self) -> Option<&'a [u8]> {
        self.take_if(|text, is_quoted| !is_quoted && (text == b"-" || is_number(text)))
    }

    fn take_quoted(&mut self) -> Option<&'a [u8]> {
        self.take_if(|_, is_quoted| is_quoted)
    }
}

fn is_number(text: &[u8]) -> bool {
    !text.is_empty() && text.iter().all(u8::is_ascii_digit)
}

/// Adds a derived field, unless its value is absent or `-`.
#[inline]
fn add_derived_field<'a>(record: &mut Record<'a>, name: &'static str, value: Option<&'a [u8]>) {
    if let Some(value) = value.filter(|value| !matches!(value, [] | [b'-'])) {
        record.add_named(name.as_bytes(), value, true);
    }
}

/// Adds the fields of `line` if it is an access log line, and returns the length of the part that they
/// describe. That part holds text that clients chose, so it is not searched for `key=value` pairs.
pub fn add_fields<'a>(record: &mut Record<'a>, line: &'a [u8], time_start: usize) -> Option<usize> {
    let quote = memchr::memchr(b'"', line)?;
    let before = line[..quote].strip_suffix(b" ")?;
    let mut tokens = Tokens { line, index: quote };
    let request = tokens.take_quoted()?;
    let follows_time = before.ends_with(b"]");
    let mut words = request.splitn(3, |&byte| byte == b' ');
    match (words.next()?, words.next(), words.next()) {
        (method, Some(url), Some(protocol)) if protocol.starts_with(b"HTTP/") => {
            add_derived_field(record, "method", Some(method));
            add_derived_field(record, "url", Some(url));
            add_derived_field(
                record,
                "request_path",
                Some(&url[..find_any(url, 0, [b'?'])]),
            );
            add_derived_field(record, "protocol", Some(protocol));
        }
        // A malformed request or a TCP connection still has a status.
        _ if follows_time && tokens.clone().take_number().is_some() => {}
        _ => return None,
    }
    if tokens.index == line.len() {
        add_haproxy_fields(record, before);
        return Some(line.len());
    }
    tokens.take_if(|text, _| text == b"status:");
    add_derived_field(record, "status", tokens.take_number());
    if time_start == 1 && follows_time && !before.contains(&b' ') {
        add_envoy_fields(record, &mut tokens);
    } else {
        add_combined_fields(record, &line[..time_start], &mut tokens);
    }
    Some(tokens.index)
}

/// nginx and Apache: `client - user [time] "request" status bytes "referrer" "agent"`.
fn add_combined_fields<'a>(
    record: &mut Record<'a>,
    before_time: &'a [u8],
    tokens: &mut Tokens<'a>,
) {
    if let Some(columns) = before_time.strip_suffix(b" [") {
        let mut columns = columns.rsplit(|&byte| byte == b' ');
        add_derived_field(record, "user", columns.next());
        add_derived_field(record, "client", columns.nth(1));
    }
    add_derived_field(record, "bytes", tokens.take_number());
    add_derived_field(record, "referrer", tokens.take_quoted());
    add_derived_field(record, "user_agent", tokens.take_quoted());
    let is_id = |text: &[u8]| is_uuid(text) || (text.len() == 32 && is_hex_id(text));
    if let Some((id, _)) = tokens.clone().find(|(text, _)| is_id(text)) {
        record.add(
            b"request_id",
            id,
            true,
            Meaning::new(Role::RequestId, priority::FALLBACK),
        );
    }
}

/// `flags [details termination "failure"] received sent duration upstream_time "forwarded" "agent" "id"
/// "authority" "upstream"`, where Istio adds the part in brackets.
fn add_envoy_fields<'a>(record: &mut Record<'a>, tokens: &mut Tokens<'a>) {
    add_derived_field(
        record,
        "response_flags",
        tokens.next().map(|(text, _)| text),
    );
    while tokens
        .take_if(|text, is_quoted| is_quoted || !is_number(text))
        .is_some()
    {}
    for name in [
        "bytes_received",
        "bytes",
        "duration_ms",
        "upstream_duration_ms",
    ] {
        add_derived_field(record, name, tokens.take_number());
    }
    for name in [
        "forwarded_for",
        "user_agent",
        "request_id",
        "authority",
        "upstream_host",
    ] {
        // A quote in the user agent is not escaped, and shifts the later columns.
        add_derived_field(
            record,
            name,
            tokens
                .take_quoted()
                .filter(|value| name != "request_id" || value.len() >= 8),
        );
    }
}

/// `client [time] frontend backend/server 0/0/7/1457/1487 status bytes …`
fn add_haproxy_fields<'a>(record: &mut Record<'a>, before_request: &'a [u8]) -> Option<()> {
    let is_timers = |text: &[u8]| {
        text.iter().filter(|&&byte| byte == b'/').count() == 4
            && text.iter().all(|byte| b"0123456789/-+".contains(byte))
    };
    let mut tokens = Tokens {
        line: before_request,
        index: 0,
    };
    let mut previous = [b"".as_slice(); 4];
    let timers = loop {
        let (text, _) = tokens.next()?;
        if is_timers(text) {
            break text;
        }
        previous.rotate_left(1);
        previous[3] = text;
    };
    let [client, _, frontend, backend] = previous;
    let mut backend_parts = backend.splitn(2, |&byte| byte == b'/');
    add_derived_field(
        record,
        "client",
        client
            .iter()
            .rposition(|&byte| byte == b':')
            .map(|colon| &client[..colon]),
    );
    add_derived_field(
        record,
        "frontend",
        Some(frontend.strip_suffix(b"~").unwrap_or(frontend)),
    );
    add_derived_field(record, "backend", backend_parts.next());
    add_derived_field(record, "server", backend_parts.next());
    add_derived_field(
        record,
        "duration_ms",
        timers.rsplit(|&byte| byte == b'/').next(),
    );
    add_derived_field(record, "status", tokens.take_number());
    add_derived_field(record, "bytes", tokens.take_number());
    Some(())
}
