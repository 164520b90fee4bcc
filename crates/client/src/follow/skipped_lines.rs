//! Tells the lines that `--limit` left out from those that were written later with as old a timestamp.

use super::{Counts, floor_time};
use foldhash::HashMap;
use insitu_model::record::{Line, LineKey};
use insitu_query::time::SECOND;

pub struct SkippedLines {
    /// The lines before this key were left out.
    first_key: LineKey,
    /// Their number in each second, if it is known.
    counts: Option<Counts>,
    /// For each file, the offset of its last line in the first result. No line before it is new.
    initial_offsets: HashMap<FileKey, u64>,
}

/// A node and a generation.
type FileKey = (String, u64);

fn get_file_key(line: &Line) -> FileKey {
    (line.key.node.to_string(), line.key.id.generation)
}

impl SkippedLines {
    pub fn new(first_key: LineKey, counts: Option<Counts>, first_result: &[Line]) -> SkippedLines {
        let mut initial_offsets = HashMap::default();
        for line in first_result {
            let offset = initial_offsets.entry(get_file_key(line)).or_default();
            *offset = line.key.id.offset.max(*offset);
        }
        SkippedLines {
            first_key,
            counts,
            initial_offsets,
        }
    }

    /// Removes the skipped lines from `lines`, which holds whole seconds, newest first. `is_complete` says that
    /// no node's lines are missing from it.
    pub fn remove_from(&mut self, lines: &mut Vec<Line>, is_complete: bool) {
        let mut older = lines.split_off(lines.partition_point(|line| line.key >= self.first_key));
        let Some(counts) = &mut self.counts else {
            return;
        };
        let get_second = |line: &Line| floor_time(line.key.time, SECOND);
        for second in older.chunk_by_mut(|left, right| get_second(left) == get_second(right)) {
            let (count, known_count) = (
                second.len() as u64,
                counts.entry(get_second(&second[0])).or_default(),
            );
            let new_count = count.saturating_sub(*known_count);
            if is_complete || new_count > 0 {
                *known_count = count;
            }
            let may_be_new = |line: &Line| {
                self.initial_offsets.get(&get_file_key(line)) < Some(&line.key.id.offset)
            };
            lines.extend(
                select_last_lines(second, new_count)
                    .into_iter()
                    .filter(may_be_new),
            );
        }
    }
}

/// The last `line_count` of each file's `lines`, newest first. Files only grow, so these include the `line_count` new ones.
fn select_last_lines(lines: &mut [Line], line_count: u64) -> Vec<Line> {
    lines.sort_by_key(|line| std::cmp::Reverse(line.key.id.offset));
    let mut file_counts: HashMap<_, u64> = HashMap::default();
    let is_selected = |line: &&Line| {
        let count = file_counts.entry(get_file_key(line)).or_default();
        *count += 1;
        *count <= line_count
    };
    let mut selected: Vec<Line> = lines.iter().filter(is_selected).cloned().collect();
    selected.sort_by(|left, right| right.key.cmp(&left.key));
    selected
}
