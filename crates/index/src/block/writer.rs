//! Encodes the columns of a block. The functions that decode them describe their formats.

use super::ids::IdColumn;
use super::rows::{Block, Column, Rows};
use crate::codec::{Result, write_column, write_signed};
use crate::dictionary::Shape;
use crate::section::SectionWriter;
use insitu_formats::Micros;
use insitu_model::varint::write_varint;
use std::io::Write;

/// Encodes blocks without their numbers, and keeps its buffers between them.
#[derive(Default)]
pub struct BlockWriter {
    values: Vec<i64>,
    bytes: Vec<u8>,
}

impl BlockWriter {
    /// `rows` is the whole of `block`, and not empty. `encoded` has some of its columns already encoded. Returns the
    /// block with its position.
    pub fn write_block(
        &mut self,
        writer: &mut SectionWriter<impl Write>,
        block: &Block,
        rows: &Rows,
        shapes: &[Shape],
        encoded: &[(Column, &[u8])],
    ) -> Result<Block> {
        let mut block = Block {
            position: writer.position,
            number_list: Default::default(),
            error_lines: Default::default(),
            ..block.clone()
        };
        for column in Column::ALL {
            self.bytes.clear();
            match column {
                _ if let Some((_, bytes)) = encoded.iter().find(|(known, _)| *known == column) => {
                    self.bytes.extend_from_slice(bytes)
                }
                Column::Numbers => {}
                Column::Starts => self.encode_starts(rows, shapes),
                Column::Shapes => self.write_values(rows.shapes.iter().map(|&shape| shape.into())),
                Column::Times => self.encode_times(&rows.times),
                Column::Traces => self.encode_ids(&rows.traces),
                Column::Requests if rows.requests.indexes.is_empty() => {}
                Column::Requests => self.encode_ids(&rows.requests),
            }
            let section = writer.write_section(&self.bytes)?;
            block.column_sizes[column as usize] = section.end - section.start;
        }
        Ok(block)
    }

    fn write_values(&mut self, values: impl Iterator<Item = i64>) {
        self.values.clear();
        self.values.extend(values);
        write_column(&mut self.bytes, &self.values);
    }

    fn encode_starts(&mut self, rows: &Rows, shapes: &[Shape]) {
        write_varint(&mut self.bytes, rows.starts[0].into());
        let lengths = rows
            .starts
            .windows(2)
            .map(|pair| i64::from(pair[1] - pair[0]));
        let min_lengths = rows
            .shapes
            .iter()
            .map(|&shape| i64::from(shapes[shape as usize].min_length));
        self.write_values(
            lengths
                .zip(min_lengths)
                .map(|(length, min_length)| length - min_length),
        );
    }

    fn encode_times(&mut self, times: &[Micros]) {
        let differences = times.windows(2).map(|pair| pair[1].wrapping_sub(pair[0]));
        let is_unit = |unit: &i64| differences.clone().all(|difference| difference % unit == 0);
        let unit = [1_000_000, 1_000].into_iter().find(is_unit);
        write_signed(&mut self.bytes, times[0]);
        write_signed(&mut self.bytes, unit.unwrap_or(1));
        match unit {
            Some(unit) => self.write_values(differences.map(|difference| difference / unit)),
            None => self.write_values(differences),
        }
    }

    fn encode_ids(&mut self, ids: &IdColumn) {
        write_varint(&mut self.bytes, ids.fingerprints.len() as u64 - 1);
        ids.fingerprints[1..]
            .iter()
            .for_each(|fingerprint| self.bytes.extend_from_slice(&fingerprint.to_le_bytes()));
        let mut seen_count = 0;
        self.write_values(ids.indexes.iter().map(|&index| {
            let code = if index == 0 {
                0
            } else {
                seen_count + 2 - i64::from(index)
            };
            seen_count += i64::from(code == 1);
            code
        }));
    }
}
