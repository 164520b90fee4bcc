//! The two readings of a stated duration such as `1,250ms`, whose comma groups thousands or starts a fraction.

use super::find_logged_duration;
use insitu_formats::{Event, Field};
use insitu_query::Micros;
use regex::bytes::Regex;
use std::sync::LazyLock;

static AMBIGUOUS_QUANTITY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(^|[^0-9,.])([1-9][0-9]{0,2}),([0-9]{3} ?[a-zA-Zµμ])").expect("the regex is valid")
});

/// The duration that `event` states, or 0, with a decimal comma and with a grouping one. `None` if it has no such comma.
pub fn find_duration_readings(event: &Event<'_>) -> Option<[Micros; 2]> {
    let is_ambiguous = |Field { value, .. }: Field<'_>| {
        let precedes_digit = |index: usize| value.get(index + 1).is_some_and(u8::is_ascii_digit);
        memchr::memchr_iter(b',', value).any(precedes_digit) && AMBIGUOUS_QUANTITY.is_match(value)
    };
    event.fields().any(is_ambiguous).then(|| {
        ["${1}${2}.${3}", "${1}${2}${3}"].map(|replacement| {
            let rewrite = |text| AMBIGUOUS_QUANTITY.replace_all(text, replacement.as_bytes());
            let values = Vec::from_iter(event.fields().map(|field| rewrite(field.value)));
            let fields =
                (event.fields().zip(&values)).map(|(field, value)| Field { value, ..field });
            let duration = find_logged_duration(&Event {
                frame: event.frame.clone(),
                message: &rewrite(event.message),
                fields: &Vec::from_iter(fields),
                ..*event
            });
            duration.map_or(0, |duration| duration.length)
        })
    })
}
