//! What a file's path says about its events.

use crate::tables::paths::PATH_PATTERNS;
use jiff::civil::Date;
use regex::Regex;
use std::path::Path;
use std::sync::LazyLock;

/// The fields that a well-known directory layout names, such as `namespace`, `pod` and `container`.
pub fn find_path_fields(path: &str) -> Vec<(&'static str, String)> {
    static PATTERNS: LazyLock<[Regex; 2]> = LazyLock::new(|| {
        PATH_PATTERNS.map(|pattern| Regex::new(pattern).expect("the path patterns are valid"))
    });
    let list_groups = |pattern: &'static Regex| {
        let captures = pattern.captures(path)?;
        Some(
            pattern
                .capture_names()
                .flatten()
                .map(|name| (name, captures[name].to_owned()))
                .collect(),
        )
    };
    // Every pattern has two underscores, and most paths do not.
    if path.matches('_').count() < 2 {
        return Vec::new();
    }
    PATTERNS.iter().find_map(list_groups).unwrap_or_default()
}

/// The date in the name of the file at `path`, as in `web-2024-03-05.log` and `syslog-20240305`, or else of a
/// directory that has only a date, as in `2024/03/05/web.log`.
pub(crate) fn find_path_date(path: &Path) -> Option<Date> {
    static PATTERNS: LazyLock<[Regex; 2]> = LazyLock::new(|| {
        [
            r"(?:^|[^0-9A-Za-z])[A-Za-z]*(20[0-9]{2})[-_.]?([01][0-9])[-_.]?([0-3][0-9])(?:[0-9]{2}){0,3}(?:[^0-9a-f/][^/]*)?$",
            r"(?:^|/)(20[0-9]{2})[-/]?([01][0-9])[-/]?([0-3][0-9])/[^/]+$",
        ]
        .map(|pattern| Regex::new(pattern).expect("the date patterns are valid"))
    });
    let path = path.to_str().filter(|path| path.contains("20"))?;
    let (_, [year, month, day]) = PATTERNS
        .iter()
        .find_map(|pattern| pattern.captures(path))?
        .extract();
    Date::new(year.parse().ok()?, month.parse().ok()?, day.parse().ok()?).ok()
}
