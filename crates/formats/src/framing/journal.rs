//! The entries of the journal. Each line of a service's or a container's output is one.

use crate::Micros;
use crate::context::FileLayout;
use crate::framing::entries::Entry;
use crate::framing::envelope::Envelope;
use crate::framing::line::Line;
use crate::scan::parse_decimal;
use crate::structured::journal_json::{
    Member, find_entry_time, get_message, get_value, is_cut, is_partial,
};
use bumpalo::Bump;

#[derive(Clone, Copy)]
pub struct JournalEntry<'a> {
    bytes: &'a [u8],
    time_text: &'a [u8],
    time: Micros,
    /// The ID of the stream or the container. It is empty unless the entry is a line of output.
    stream_id: &'a [u8],
    /// What tells the writers of that apart: the workers of a service share its stream, and a container's runtime gives
    /// stdout and stderr a priority each.
    writer_member: Member,
}

impl<'a> Entry<'a> for JournalEntry<'a> {
    fn parse(line: &Line<'a>, _: &FileLayout) -> Option<Self> {
        let time_text = find_entry_time(line.bytes)?;
        let (stream_id, writer_member) = match get_value(line.bytes, Member::StreamId) {
            [] => (get_value(line.bytes, Member::ContainerId), Member::Priority),
            stream_id => (stream_id, Member::ProcessId),
        };
        Some(JournalEntry {
            bytes: line.bytes,
            time_text,
            time: parse_decimal(time_text).unwrap_or(0) as Micros,
            stream_id,
            writer_member,
        })
    }

    fn is_output(&self) -> bool {
        !self.stream_id.is_empty()
    }

    fn has_same_writer(&self, other: &Self) -> bool {
        let get_writer = |entry: &Self| get_value(entry.bytes, self.writer_member);
        self.stream_id == other.stream_id && get_writer(self) == get_writer(other)
    }

    fn measure_distance(&self, other: &Self) -> u64 {
        self.time.abs_diff(other.time)
    }

    fn create_envelope<'b>(&self, arena: &'b Bump) -> Envelope<'b>
    where
        'a: 'b,
    {
        let bytes = self.bytes;
        let is_partial = match self.writer_member {
            Member::Priority => is_partial(bytes),
            _ => is_cut(bytes),
        };
        Envelope::from_entry(get_message(bytes, arena), is_partial, self.time_text)
    }
}
