//! Labeled tab-separated values: `label:value` columns.

use crate::fields::record::Record;
use crate::scan::skip_alphanumeric;
use crate::{Level, LineFormat};

/// The label and value of `column`.
#[inline]
fn split_column(column: &[u8]) -> Option<(&[u8], &[u8])> {
    column.first().filter(|byte| byte.is_ascii_alphabetic())?;
    let (label, rest) = column.split_at(skip_alphanumeric(column, 0, *b"_.-"));
    Some((label, rest.strip_prefix(b":")?))
}

/// Adds the columns of `line` if it has several and each has a label.
#[inline]
pub fn add_columns<'a>(record: &mut Record<'a>, line: &'a [u8]) -> Option<()> {
    let (first_label, _) = split_column(line)?;
    let columns = line.split(|&byte| byte == b'\t').map(split_column);
    // `ERROR:root:text` starts with a level.
    if Level::parse(first_label).is_some()
        || !line.contains(&b'\t')
        || columns.clone().any(|column| column.is_none())
    {
        return None;
    }
    record.format = LineFormat::Ltsv;
    for (label, value) in columns.flatten() {
        record.add_named(label, value, false);
    }
    if record.is_full() {
        record.add_column(line);
    }
    Some(())
}
