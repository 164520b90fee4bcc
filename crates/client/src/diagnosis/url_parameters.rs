//! A pasted `key=value` tests a field, and a URL's parameter is no field, since any client can write one.

use super::Diagnosis;
use insitu_model::request::Operation;
use insitu_query::filter::Target;
use insitu_query::syntax::quote_value;

/// A pair with more matches is no identifier, and its phrase would be slow to count.
const MAX_MATCH_COUNT: u64 = 1_000;

impl Diagnosis<'_> {
    /// A notice if a search's filter is one `key=value`, and further events have that text in a URL.
    pub(super) async fn check_url_parameter(&self) -> Option<String> {
        let Operation::Search { filter, .. } = &self.request.operation else {
            return None;
        };
        let pair = filter.trim();
        let (key, value) = pair.split_once('=')?;
        let is_plain = |text: &str| {
            text.starts_with(char::is_alphanumeric)
                && (text.chars())
                    .all(|character| character.is_alphanumeric() || "_-.@%".contains(character))
        };
        let is_logged_field = matches!(Target::from_name(key), Target::Named(_));
        if !(is_plain(key) && is_plain(value) && is_logged_field)
            || self.summary.count.total > MAX_MATCH_COUNT
        {
            return None;
        }
        let filter = format!(r#"("?{pair}" or "&{pair}") not {pair}"#);
        let operation = Operation::Search { filter, context: 0 };
        let (_, summary) = self.run(operation, Some(0)).await?;
        let count = Some(summary.count.total).filter(|count| *count > 0)?;
        Some(format!(
            "`{pair}` tests a field; `{}` also finds the text in URLs, with {count} more events",
            quote_value(pair)
        ))
    }
}
