//! Reads saved results. The lines of a large file are parsed on several threads.

use super::JsonRecord;
use super::events::JsonLine;
use super::reports::JsonRow;
use super::shared_events::restore_shared_text;
use super::summary::JsonSummary;
use crate::record::Record;
use crate::request::Request;
use crate::shares::split_into_shares;
use std::collections::VecDeque;
use std::io::{self, BufRead, Read};
use std::panic::resume_unwind;

/// This much input, and the rest of its last line, is parsed at a time.
const BATCH_BYTES: u64 = 8 << 20;
const MIN_BYTES_PER_THREAD: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("line {line_number} is not a record of `--output ndjson`: {cause}")]
    Invalid {
        line_number: usize,
        cause: serde_json::Error,
    },
}

/// Reads saved results, one after another.
pub struct ResultReader<R> {
    input: R,
    buffer: Vec<u8>,
    /// One for each line after that of `line_number`.
    entries: VecDeque<Entry>,
    line_number: usize,
}

pub struct SavedResult {
    /// If the input ends before the summary, it is `None`, or has only the group names of the rows.
    pub request: Option<Request>,
    /// Without what the format leaves out: the streams and positions of lines.
    pub records: Vec<Record>,
}

/// What one line of the input holds.
enum Entry {
    Record(Record),
    /// Its group needs the names in the summary.
    Row(Box<JsonRow>),
    Summary(Box<JsonSummary>),
    Nothing,
    /// The result ends here without a summary.
    Cut,
    Invalid(serde_json::Error),
}

fn parse_entry(line: &[u8]) -> Entry {
    let text = (line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line)).trim_ascii();
    let record = match text {
        [] => return Entry::Nothing,
        // serde buffers all members of a tagged enum, so the most frequent record bypasses it.
        _ if text.starts_with(br#"{"type":"line","#) => {
            serde_json::from_slice::<JsonLine>(text).map(JsonRecord::Line)
        }
        _ => serde_json::from_slice(text),
    };
    Entry::Record(match record {
        Ok(JsonRecord::Line(line)) => Record::Line(line.into()),
        Ok(JsonRecord::Trace(trace)) => Record::Trace(trace.into()),
        Ok(JsonRecord::Pattern(row)) => Record::Template(Box::new(row.into())),
        Ok(JsonRecord::Difference(row)) => Record::Difference(row),
        Ok(JsonRecord::Edge(edge)) => Record::Edge(edge),
        Ok(JsonRecord::Node(node)) => Record::Node(node.into()),
        Ok(JsonRecord::Query(query)) => Record::Query(query.into()),
        Ok(JsonRecord::Row(row)) => return Entry::Row(Box::new(row)),
        Ok(JsonRecord::Summary(summary)) => return Entry::Summary(summary),
        Ok(JsonRecord::Progress(_)) => return Entry::Nothing,
        Ok(JsonRecord::Error {}) => return Entry::Cut,
        Err(cause) if cause.is_eof() && !line.ends_with(b"\n") => return Entry::Cut,
        Err(cause) => return Entry::Invalid(cause),
    })
}

impl<R: BufRead> ResultReader<R> {
    pub fn new(input: R) -> ResultReader<R> {
        ResultReader {
            input,
            buffer: Vec::new(),
            entries: VecDeque::new(),
            line_number: 0,
        }
    }

    fn read_batch(&mut self) -> io::Result<()> {
        self.buffer.clear();
        (self.input.by_ref().take(BATCH_BYTES)).read_to_end(&mut self.buffer)?;
        self.input.read_until(b'\n', &mut self.buffer)?;
        let mut rest = self.buffer.as_slice();
        let lines = std::iter::from_fn(|| {
            let length = memchr::memchr(b'\n', rest).map_or(rest.len(), |index| index + 1);
            rest.split_off(..length).filter(|line| !line.is_empty())
        });
        let shares = split_into_shares(lines.collect(), MIN_BYTES_PER_THREAD, |line| line.len());
        let mut shares = shares
            .into_iter()
            .map(|lines| lines.into_iter().map(parse_entry));
        let first_share = shares.next();
        std::thread::scope(|scope| {
            let start_thread =
                |share| std::thread::Builder::new().spawn_scoped(scope, || Vec::from_iter(share));
            let threads: Vec<_> = shares.map(start_thread).collect::<io::Result<_>>()?;
            self.entries.extend(first_share.into_iter().flatten());
            for thread in threads {
                (self.entries).extend(thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
            }
            Ok(())
        })
    }

    /// The records up to the next summary, or `None` at the end of the input. A record that the end cuts is left out.
    pub fn read_result(&mut self) -> Result<Option<SavedResult>, ReadError> {
        let (mut records, mut rows) = (Vec::new(), Vec::new());
        let (mut request, mut summary, mut is_cut) = (None, None, false);
        while summary.is_none() && !is_cut {
            if self.entries.is_empty() {
                self.read_batch()?;
            }
            let Some(entry) = self.entries.pop_front() else {
                break;
            };
            self.line_number += 1;
            match entry {
                Entry::Record(record) => records.push(record),
                Entry::Row(row) => rows.push(*row),
                Entry::Summary(saved) => (request, summary) = Some(saved.into_parts()).unzip(),
                Entry::Nothing => {}
                Entry::Cut => is_cut = true,
                Entry::Invalid(cause) => {
                    let line_number = self.line_number;
                    return Err(ReadError::Invalid { line_number, cause });
                }
            }
        }
        restore_shared_text(&mut records);
        let request = request.or_else(|| rows.first().map(JsonRow::infer_request));
        if let Some(request) = &request {
            records.extend((rows.into_iter()).map(|row| Record::Row(row.into_row(request))));
        }
        records.extend(summary.map(|summary| Record::Summary(Box::new(summary))));
        Ok((is_cut || !records.is_empty()).then_some(SavedResult { request, records }))
    }
}
