//! Syntax of other tools that is also valid text here, and so gets a hint only if nothing has matched.

use insitu_query::filter::{Filter, Predicate, Target, Test};
use regex::Regex;

/// A regex for the unquoted text of a filter, and what to write instead, with the regex's groups.
const TEXT_HINTS: [(&str, &str); 6] = [
    (r"(\S+) is not null\b", "$1:*"),
    (r"(\S+) is null\b", "not $1:*"),
    (r"(\S+) between (\S+) and (\S+)", "$1:[$2 TO $3]"),
    (r"(\S+) (?:i?like|contains) ", "$1:*text*"),
    (r"(?:^|\s)([1-5]xx)\b", "status:$1"),
    (r#"([\w.]+):\(([^\s():]+) ([^\s():]+)\)"#, "$1:($2 or $3)"),
];

/// The same for a whole value of a field. The field's name goes before the replacement.
const VALUE_HINTS: [(&str, &str); 5] = [
    (r"^\[?([^\s,|]+)[,|]([^\s,|\]]+)", ":($1 or $2)"),
    (r"^(\d{1,4})-(\d{1,4})$", ":[$1 TO $2]"),
    (r"^/(.*[\\^$*+\[].*)/$", r#"~"$1""#),
    (r"^%(.+)%$", ":*$1*"),
    (r"^([^?/]*)[?%]+([^?/]*)$", ":${1}*$2"),
];

fn find_replacement(hints: &[(&str, &str)], text: &str) -> Option<(String, String)> {
    hints.iter().find_map(|(pattern, template)| {
        let captures = Regex::new(&format!("(?i){pattern}"))
            .expect("a valid regex")
            .captures(text)?;
        let mut replacement = String::new();
        captures.expand(template, &mut replacement);
        Some((captures[0].trim().to_owned(), replacement))
    })
}

/// What to write if `filter`, which is the parsed `text` and has matched nothing, looks like another tool's syntax.
pub(super) fn find_syntax_hint(filter: &Filter, text: &str) -> Option<String> {
    let find_value_hint = |predicate: &Predicate| {
        let name = match &predicate.target {
            Target::Named(name) => name,
            Target::Service => "service",
            Target::Node => "node",
            _ => return None,
        };
        let Test::Equals(equals) = &predicate.test else {
            return None;
        };
        let value = Some(equals.to_string())
            .filter(|value| value.contains(['/', ',', '|', '?', '%', '-']))?;
        let (_, replacement) = find_replacement(&VALUE_HINTS, &value)?;
        Some((value, format!("{name}{replacement}")))
    };
    let unquoted: String = text.split('"').step_by(2).collect();
    let predicates = filter.get_predicates();
    let (found, replacement) = find_replacement(&TEXT_HINTS, &unquoted).or_else(|| {
        predicates
            .into_iter()
            .take(super::MAX_NOTICES)
            .find_map(find_value_hint)
    })?;
    Some(format!(
        "`{found}` is searched as it is written; did you mean `{replacement}`?"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::syntax::parse_filter;

    #[test]
    fn suggests_the_spelling_of_this_language() {
        let find_hint = |text| find_syntax_hint(&parse_filter(text).unwrap(), text);
        for (text, expected) in [
            ("user IS NULL", "not user:*"),
            ("size between 1 and 5", "size:[1 TO 5]"),
            ("route like \"%cart%\"", "route:*text*"),
            ("service:api 5xx", "status:5xx"),
            ("status:(500 502)", "status:(500 or 502)"),
            ("status:500,502", "status:(500 or 502)"),
            ("status:500-599", "status:[500 TO 599]"),
            ("user:/an+a/", "user~\"an+a\""),
            ("user:an?a", "user:an*a"),
        ] {
            assert!(
                find_hint(text)
                    .unwrap()
                    .ends_with(&format!("`{expected}`?")),
                "{text}"
            );
        }
        for text in ["\"user is null\"", "route:/v2/", "order:A-7", "status:5xx"] {
            assert_eq!(find_hint(text), None, "{text}");
        }
    }
}
