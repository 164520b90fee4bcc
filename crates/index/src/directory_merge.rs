//! Merges directories by key range, for a merged segment or for a shared trace directory.

use super::codec::Result;
use super::directory::{Directory, Entry, Granularity};
use super::section::{SectionReader, SectionWriter};
use super::sectors::SECTOR_BITS;
use super::segment::Header;
use super::trace_directory::group_by_directory;
use crate::segment_set::SegmentUse;
use std::io::Write;

/// The most entries that are in memory at a time.
const RANGE_ENTRIES: u64 = 1 << 17;

/// A segment whose entries are merged.
pub struct Member<'a> {
    pub used: &'a SegmentUse,
    /// The output's number for each block that is kept.
    pub block_ids: Vec<Option<u32>>,
}

/// A directory to read, and the members that have their entries in it.
struct Input<'a> {
    directory: &'a Directory,
    reader: &'a SectionReader,
    members: Vec<&'a Member<'a>>,
    /// By the directory's block number.
    block_ids: Vec<Option<u32>>,
}

/// Writes the file of a trace directory that `uses`, which is not empty, share.
pub fn write_shared_directory<W: Write>(uses: &[&SegmentUse], output: W) -> Result<W> {
    let (mut members, mut ranges, mut block_count) = (Vec::new(), Vec::new(), 0);
    for used in uses {
        let blocks = block_count..block_count + used.segment.get_block_count() as u32;
        block_count = blocks.end;
        members.push(Member {
            used,
            block_ids: blocks.clone().map(Some).collect(),
        });
        ranges.push((used.segment.id, blocks));
    }
    let mut sections = SectionWriter {
        output,
        position: 0,
    };
    let traces = merge_trace_directories(&mut sections, &members, block_count as usize)?;
    Header::for_shared_directory(uses[0].segment.header.fingerprint_seed, traces, ranges)
        .write(sections)
}

pub fn merge_word_directories(
    writer: &mut SectionWriter<impl Write>,
    members: &[Member<'_>],
    block_count: usize,
) -> Result<Directory> {
    let inputs = members.iter().map(|member| Input {
        directory: &member.used.segment.header.words,
        reader: &member.used.segment.reader,
        members: vec![member],
        block_ids: member.block_ids.clone(),
    });
    merge_directories(
        writer,
        &inputs.collect::<Vec<_>>(),
        (block_count, Granularity::Sector),
        |header| &header.words,
    )
}

pub fn merge_trace_directories(
    writer: &mut SectionWriter<impl Write>,
    members: &[Member<'_>],
    block_count: usize,
) -> Result<Directory> {
    let groups = group_by_directory(members, |member| member.used.get_trace_directory());
    let inputs = groups.into_iter().map(|members| {
        let mut block_ids = Vec::new();
        for member in &members {
            let start = member.used.get_trace_directory().blocks.start as usize;
            let end = start + member.block_ids.len();
            block_ids.resize(block_ids.len().max(end), None);
            block_ids[start..end].copy_from_slice(&member.block_ids);
        }
        let file = &members[0].used.get_trace_directory().file;
        Input {
            directory: &file.header.traces,
            reader: &file.reader,
            members,
            block_ids,
        }
    });
    merge_directories(
        writer,
        &inputs.collect::<Vec<_>>(),
        (block_count, Granularity::Block),
        |header| &header.traces,
    )
}

/// `get_counts` selects the directory of a member's header that has the member's own counts.
fn merge_directories(
    writer: &mut SectionWriter<impl Write>,
    inputs: &[Input<'_>],
    (block_count, granularity): (usize, Granularity),
    get_counts: fn(&Header) -> &Directory,
) -> Result<Directory> {
    let members = inputs.iter().flat_map(|input| &input.members);
    let (mut key_count, mut entry_count) = (0, 0);
    for member in members {
        let directory = get_counts(&member.used.segment.header);
        // The blocks that are kept have about their share of the entries.
        let kept_share =
            member.block_ids.iter().flatten().count() as f64 / member.block_ids.len().max(1) as f64;
        key_count += (directory.key_count as f64 * kept_share) as u64;
        entry_count += (directory.entry_count as f64 * kept_share) as u64;
    }
    let range_count = (entry_count / RANGE_ENTRIES).next_power_of_two() as u32;
    let shift = SECTOR_BITS * u32::from(granularity == Granularity::Sector);
    Directory::write(
        writer,
        (key_count, entry_count, block_count),
        granularity,
        range_count,
        |keys| {
            let mut entries = Vec::new();
            for Input {
                directory,
                reader,
                members,
                block_ids,
            } in inputs
            {
                let result = directory.read_range(reader, keys.clone(), |key, position| {
                    let create_entry =
                        |id: u32| Entry::new(key, id << shift | position & ((1 << shift) - 1));
                    let id = block_ids
                        .get((position >> shift) as usize)
                        .copied()
                        .flatten();
                    entries.extend(id.map(create_entry));
                });
                result.inspect_err(|error| {
                    members
                        .iter()
                        .for_each(|member| member.used.segment.mark_damaged(error));
                })?;
            }
            Ok(entries)
        },
    )
}
