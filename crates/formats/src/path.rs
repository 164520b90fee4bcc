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
    PATTERNS.iter().find_map(list_groups).unwrap_or_default()
}

/// The last date in the name of the file at `path` or of its directory, as in `web-2024-03-05.log`,
/// `syslog-20240305` and `2024/03/05/web.log`.
pub fn find_path_date(path: &Path) -> Option<Date> {
    static DATE: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r"^.*(?:^|[^0-9A-Za-z])[A-Za-z]{0,8}(20[0-9]{2})[-_./]?([01][0-9])[-_./]?([0-3][0-9])(?:[0-9]{2}){0,3}(?:[^0-9a-f/][^/]*)?(?:/[^/]+)?$";
        Regex::new(pattern).expect("the date pattern is valid")
    });
    let (_, [year, month, day]) = DATE.captures(path.to_str()?)?.extract();
    Date::new(year.parse().ok()?, month.parse().ok()?, day.parse().ok()?).ok()
}
