//! The gaps of one journal file, as far as all files of its machine show them.

use super::JournalFile;
use crate::binary::FileLoss;
use crate::error::ReadError;
use crate::generation::Generation;
use insitu_journal::LossCause;
use std::any::Any;
use std::cell::LazyCell;
use std::path::Path;

const RUNTIME_DIRECTORY: &str = "/run/log/journal";
const FLUSH_DETAIL: &str = "journald is copying its entries to /var/log/journal or has not finished that, so they may appear twice; `journalctl --flush` ends that";

fn get_journal(file: &Generation) -> Option<&JournalFile> {
    (file.fingerprint.binary_log.as_deref()? as &dyn Any).downcast_ref()
}

/// See [`crate::binary::BinaryLog::list_losses`].
pub(super) fn list_losses(
    journal: &JournalFile,
    path: &Path,
    files: &[&Generation],
) -> Vec<FileLoss> {
    let siblings = LazyCell::new(|| {
        let files = files.iter().filter(|it| it.path.parent() == path.parent());
        Vec::from_iter(files.filter_map(|file| get_journal(file)))
    });
    let list_tables = || siblings.iter().map(|sibling| &*sibling.table);
    let narrow_loss = |loss: &insitu_journal::Loss| {
        let mut loss = loss.clone();
        list_tables().for_each(|table| table.narrow_loss(&mut loss));
        loss
    };
    let convert = |mut loss: insitu_journal::Loss| {
        // journald has received no entry after the file's last change, unless the clock has stepped back.
        if loss.times.end == i64::MAX && journal.is_final {
            let max_time = journal.table.get_max_time().unwrap_or(0);
            loss.times.end = max_time.max(journal.stamp.changed / 1000) + 1;
        }
        let error = match loss.cause {
            LossCause::Damage => ReadError::Damaged(loss.detail),
            LossCause::Limit => ReadError::Unreadable(loss.detail),
        };
        (loss.times, error, loss.doubt_time)
    };
    let table = &journal.table;
    let mut losses = Vec::from_iter(table.get_losses().iter().map(narrow_loss));
    // journald reports the dropped messages of a user's file in the system's, which may need another access group.
    if (path.file_name()).is_some_and(|name| name.as_encoded_bytes().starts_with(b"user-")) {
        let reported_losses = list_tables().flat_map(|table| table.get_losses());
        let shared_losses = reported_losses.filter(|loss| table.shares_loss(loss));
        losses.extend(
            shared_losses
                .map(narrow_loss)
                .filter(|loss| table.shares_loss(loss)),
        );
    }
    losses.extend(table.list_unreported_losses(list_tables));
    (losses.into_iter().map(convert))
        .chain(find_unfinished_flush(journal, path, files))
        .collect()
}

/// journald writes either below `/run` or below `/var`, and copies the first to the second before it deletes it. So the entries of
/// a runtime `journal` may be repeated if one of `files` is of the same machine, and has been written since the first of them.
fn find_unfinished_flush(
    journal: &JournalFile,
    path: &Path,
    files: &[&Generation],
) -> Option<FileLoss> {
    let machine = path.strip_prefix(RUNTIME_DIRECTORY).ok()?.parent()?;
    let (start, end) = (
        journal.table.get_header().first_time?,
        journal.table.get_max_time()?,
    );
    let is_copy = |other: &&Generation| {
        other.modified >= start
            && !other.path.starts_with(RUNTIME_DIRECTORY)
            && other.path.parent().is_some_and(|it| it.ends_with(machine))
    };
    let error = ReadError::Ambiguous(FLUSH_DETAIL.to_owned());
    (files.iter().any(is_copy)).then_some((i64::MIN..end + 1, error, i64::MIN))
}
