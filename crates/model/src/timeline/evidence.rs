//! Reads from a line's text what tells a recovery from the cleanup after a failure.

use super::shows_progress;
use crate::record::Line;
use regex::bytes::{Regex, RegexSet};
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use xxhash_rust::xxh3::xxh3_64;

/// What a line says about an earlier error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryEvidence {
    /// The failed operation is repeated.
    pub is_retry: bool,
    /// The request continues without the failed operation.
    pub is_fallback: bool,
    /// Something other than a cleanup has succeeded.
    pub is_success: bool,
    /// Equal for two lines that name the same operation. It is odd for a route or a method, and even for a message.
    pub operation: Option<u64>,
}

/// In the order of the bindings in [`RecoveryEvidence::read`].
static PHRASES: LazyLock<RegexSet> = LazyLock::new(|| {
    let bare_word = "(?:received|incoming|request|call|http|grpc|new|start(?:ed|ing)?|begin|handling|processing)";
    RegexSet::new([
        r"(?i-u)\b(?:retrying|will retry|retry in|trying again)\b",
        r"(?i-u)\b(?:(?:attempt|try)\W{1,3}[2-9]|retry\W{1,3}[1-9]|retried\b|(?:on|after) retry\b|retry succe)",
        r"(?i-u)\b(?:falling back|fell back|(?:using|serving) (?:the )?fallback|(?:continuing|proceeding) without)\b",
        r"(?i-u)\b(?:not|no|without) (?:retr|fall|trying)",
        r#"(?i-u)\b(?:succe(?:ssful(?:ly)?|eded)|success|served|ok|recovered|all done)(?:$|[^\w"=:]|"(?:$|[^:]))|\b(?:status|success|ok)"?[:=] ?true\b|(?:status|code|completed|HTTP/[0-9.]+)\W{1,4}[23][0-9]{2}\b"#,
        r"(?i-u)\b(?:clean(?:ed|ing)? ?up|releas(?:ed|ing)|refund|compensat|revert|revers|undo|unlock|void|clos(?:ed|ing))",
        // A message such as `request received`, which a service logs for each of its operations.
        &format!(r"(?-u)(?:^|[^\w ]|[^a-z] )(?i:{bare_word}(?: {bare_word})*)(?:$|[^\w ]| [^a-z]| \w+=)"),
    ])
    .expect("the regexes are valid")
});

/// An HTTP request line, or a field that names an operation.
static OPERATION: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(
        r#"(?x-u) \b(?: (?:GET|POST|PUT|PATCH|DELETE)\x20/
            | (?i:operation|op|method|rpc|procedure|route|path|endpoint|url|uri|action) "?[:=]\x20?"? ) [^\s",?]*"#,
    )
    .expect("the regex is valid")
});

impl RecoveryEvidence {
    pub fn read(line: &Line) -> RecoveryEvidence {
        let text = line.content.get_text();
        let matches = PHRASES.matches(text);
        let [
            announces_retry,
            numbers_retry,
            is_fallback,
            is_negated,
            is_success,
            is_cleanup,
            is_bare,
        ] = std::array::from_fn(|index| matches.matched(index));
        let names = Vec::from_iter(OPERATION.find_iter(text).map(|name| name.as_bytes()));
        // An HTTP method alone names no operation.
        let is_specific = |name: &&[u8]| {
            let value = name.rsplit(|byte| b"\"=: ".contains(byte)).next();
            value.is_some_and(|value| !value.iter().all(u8::is_ascii_uppercase))
        };
        RecoveryEvidence {
            // The number on a failure can be that of the last attempt.
            is_retry: !is_negated && (announces_retry || numbers_retry && shows_progress(line)),
            is_fallback: is_fallback && !is_negated,
            is_success: is_success && !is_cleanup,
            operation: match names.iter().any(is_specific) {
                true => Some(hash_words(&names.join(&b' ')) | 1),
                false => (!is_bare).then(|| hash_words(text) & !1),
            },
        }
    }
}

/// Whether a [`RecoveryEvidence::operation`] is a route or a method.
pub(super) fn is_route(operation: u64) -> bool {
    operation & 1 == 1
}

/// Ignores the words with a digit, such as times and IDs.
fn hash_words(text: &[u8]) -> u64 {
    let words = text.split(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric());
    let words = words.filter(|word| !word.is_empty() && !word.iter().any(u8::is_ascii_digit));
    xxh3_64(&Vec::from_iter(words).join(&b' '))
}
