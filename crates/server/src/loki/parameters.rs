//! The parameters of a request, with Loki's defaults. An empty value counts as absent, and an unknown name is ignored.

use super::{LokiError, LokiResult};
use insitu_logql::metrics::Times;
use insitu_query::Micros;
use insitu_query::duration::parse_nanoseconds;
use insitu_query::time::{HOUR, SECOND, Window, get_current_time};

/// Since the epoch, or a duration. It is at most `i64::MAX`, so sums do not overflow.
type Nanos = i128;

const NANOS_PER_SECOND: Nanos = 1_000_000_000;
const MAX_STEP_COUNT: Micros = 11_000;
/// The response is one JSON document in memory.
const MAX_LIMIT: u64 = 50_000;

pub(super) struct Parameters {
    pairs: Vec<(String, String)>,
    now: Nanos,
}

impl Parameters {
    pub fn new(pairs: impl Iterator<Item = (String, String)>) -> Parameters {
        Parameters {
            pairs: pairs.filter(|(_, value)| !value.is_empty()).collect(),
            now: convert_to_nanos(get_current_time()),
        }
    }

    pub fn list_values(&self, name: &str) -> impl Iterator<Item = &str> {
        let pairs = self.pairs.iter().filter(move |pair| pair.0 == name);
        pairs.map(|(_, value)| value.as_str())
    }

    pub fn get_value(&self, name: &str) -> Option<&str> {
        self.list_values(name).next()
    }

    fn parse_value<T>(
        &self,
        name: &str,
        expected: &str,
        parse: fn(&str) -> Option<T>,
    ) -> LokiResult<Option<T>> {
        let parse_text = |text| {
            parse(text).ok_or_else(|| {
                LokiError::bad_request(format!("invalid {name} {text:?}: expected {expected}"))
            })
        };
        self.get_value(name).map(parse_text).transpose()
    }

    pub fn get_query(&self) -> LokiResult<&str> {
        (self.get_value("query"))
            .ok_or_else(|| LokiError::bad_request("the parameter query is missing"))
    }

    pub fn parse_limit(&self, name: &str, default: u64) -> LokiResult<u64> {
        let expected = format!("a number from 1 to {MAX_LIMIT}");
        let parse = |text: &str| {
            text.parse()
                .ok()
                .filter(|limit| (1..=MAX_LIMIT).contains(limit))
        };
        Ok(self.parse_value(name, &expected, parse)?.unwrap_or(default))
    }

    pub fn parse_is_forward(&self) -> LokiResult<bool> {
        let parse = |text: &str| match text.to_ascii_lowercase().as_str() {
            "forward" => Some(true),
            "backward" => Some(false),
            _ => None,
        };
        Ok(self.parse_value("direction", "forward or backward", parse)? == Some(true))
    }

    fn parse_time(&self, name: &str) -> LokiResult<Option<Nanos>> {
        self.parse_value(
            name,
            "nanoseconds or seconds since the epoch, or RFC 3339",
            parse_time,
        )
    }

    pub fn parse_duration(&self, name: &str) -> LokiResult<Option<Nanos>> {
        self.parse_value(name, "seconds, or a duration such as 5m", parse_duration)
    }

    fn parse_bounds(&self, default_length: Micros) -> LokiResult<(Nanos, Nanos)> {
        let end = self.parse_time("end")?.unwrap_or(self.now);
        let length = (self.parse_duration("since")?).unwrap_or(convert_to_nanos(default_length));
        let start = (self.parse_time("start")?).unwrap_or(end.min(self.now) - length);
        match start <= end {
            true => Ok((start, end)),
            false => Err(LokiError::bad_request("end is before start")),
        }
    }

    /// The events from `start` on, and before `end`.
    pub fn parse_window(&self, default_length: Micros) -> LokiResult<Window> {
        let (start, end) = self.parse_bounds(default_length)?;
        let [since, until] = [start, end].map(|time| round_down(time + 999));
        Ok(Window { since, until })
    }

    /// The events from `start` on.
    pub fn parse_open_window(&self) -> LokiResult<Window> {
        let start = (self.parse_time("start")?).unwrap_or(self.now - convert_to_nanos(HOUR));
        Ok(Window {
            since: round_down(start + 999),
            until: Micros::MAX,
        })
    }

    pub fn parse_instant(&self) -> LokiResult<Times> {
        Ok(Times {
            start: round_down(self.parse_time("time")?.unwrap_or(self.now)),
            step: SECOND,
            count: 1,
        })
    }

    /// Every `step` from `start` up to `end`.
    pub fn parse_steps(&self) -> LokiResult<Times> {
        let (start, end) = self.parse_bounds(HOUR)?;
        let default_step = ((end - start) / 250 / NANOS_PER_SECOND).max(1) * NANOS_PER_SECOND;
        let step = self.parse_duration("step")?.unwrap_or(default_step);
        if step == 0 || step % 1_000 != 0 {
            return Err(LokiError::bad_request(
                "step must be a positive number of whole microseconds",
            ));
        }
        let step_count = (end - start) / step;
        if step_count > MAX_STEP_COUNT.into() {
            return Err(LokiError::bad_request(format!(
                "the query has {step_count} steps, and the limit is {MAX_STEP_COUNT}: increase step"
            )));
        }
        Ok(Times {
            start: round_down(start),
            step: round_down(step),
            count: step_count as usize + 1,
        })
    }
}

pub(super) fn convert_to_nanos(time: Micros) -> Nanos {
    Nanos::from(time) * 1_000
}

fn round_down(time: Nanos) -> Micros {
    time.div_euclid(1_000) as Micros
}

fn check_range(nanos: Nanos) -> Option<Nanos> {
    i64::try_from(nanos).ok().map(Nanos::from)
}

/// An integer of up to ten digits and a number with a fraction are seconds.
fn parse_time(text: &str) -> Option<Nanos> {
    check_range(
        match (text.parse::<i64>(), text.parse::<jiff::Timestamp>()) {
            (Ok(nanos), _) if text.len() > 10 => nanos.into(),
            (_, Ok(timestamp)) => timestamp.as_nanosecond(),
            _ => parse_seconds(text)?,
        },
    )
}

/// Exact to the nanosecond, which a float of today's time is not.
fn parse_seconds(text: &str) -> Option<Nanos> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    whole.parse::<i64>().ok()?;
    format!("{whole}{fraction:0<9.9}").parse().ok()
}

fn parse_duration(text: &str) -> Option<Nanos> {
    let nanos = parse_seconds(text).or_else(|| Some(parse_nanoseconds(text)? as Nanos))?;
    check_range(nanos).filter(|nanos| *nanos >= 0)
}
