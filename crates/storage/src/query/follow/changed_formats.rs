//! Tests the earlier lines of a young file again when its growth has changed its detected format.

use super::Poll;
use super::new_events::NewEvents;
use crate::content::Content;
use crate::snapshot::log_file::LogFile;
use insitu_formats::FileContext;
use insitu_logfiles::ReadError;
use insitu_model::follow::FileCursor;
use insitu_query::Micros;
use insitu_query::time::Window;
use std::collections::BTreeMap;

const DETAIL: &str = "its detected format has changed as it grew, and some lines that matched before no longer do; set `pattern` or `fields` in its source";

/// See [`FileCursor::format_context`].
pub(super) fn encode_format_context(content: &Content) -> Vec<u8> {
    let context = content.format.get_context();
    match content.generation.is_compressed || context.is_current(u64::MAX) {
        true => Vec::new(),
        false => postcard::to_vec(context).unwrap_or_default(),
    }
}

impl Poll<'_> {
    /// The events of `file` from the first one that `previous` has passed and that only its present format matches.
    /// Adds a gap if only the format of `previous` matches one.
    pub(super) fn retest_passed_events(
        &self,
        file: &LogFile,
        previous: &FileCursor,
        cursor: &FileCursor,
    ) -> Result<Option<NewEvents>, ReadError> {
        let Some(context) = Some(&previous.format_context)
            .filter(|bytes| **bytes != cursor.format_context)
            .and_then(|bytes| postcard::from_bytes_exact::<FileContext>(bytes).ok())
        else {
            return Ok(None);
        };
        let format = file.content.format.with_context(context);
        if format.get_digest() == file.content.format.get_digest() {
            return Ok(None);
        }
        let mut passed = Content {
            generation: file.content.generation.limit_length(previous.length),
            is_settled: true,
            continuation: None,
            ..file.content.clone()
        };
        let matches = self.list_matches(file, &passed)?;
        passed.format = format;
        let earlier_matches = self.list_matches(file, &passed)?;
        for (offset, (_, time)) in &earlier_matches {
            let enclosing = matches.range(..=offset).next_back();
            if enclosing.is_none_or(|(_, (end, _))| end <= offset) {
                let error = ReadError::Ambiguous(DETAIL.to_owned());
                self.add_gap(&cursor.path, Window::at(*time), &error);
            }
        }
        let is_new = |(offset, (end, _)): &(&u64, &(u64, Micros))| {
            (earlier_matches.get(offset)).is_none_or(|(earlier_end, _)| earlier_end < end)
        };
        let Some((&offset, _)) = matches.iter().find(is_new) else {
            return Ok(None);
        };
        let start = file.content.get_start();
        (self.visit_events(&file.content, start, |it| it.locator.offset >= offset)).map(Some)
    }

    /// By its offset, the end and the time of each match in `content`, which is that of `file`.
    fn list_matches(
        &self,
        file: &LogFile,
        content: &Content,
    ) -> Result<BTreeMap<u64, (u64, Micros)>, ReadError> {
        let mut matches = BTreeMap::new();
        self.visit_events(content, content.get_start(), |located| {
            let (event, locator) = (located.event, &located.locator);
            if self.search.window.contains(locator.time)
                && self.search.filter.matches(event, file.get_fields())
            {
                let end = locator.offset + event.raw.len() as u64;
                matches.insert(locator.offset, (end, locator.time));
            }
            false
        })?;
        Ok(matches)
    }
}
