//! Columns of text.

use super::style::{BOLD, PLAIN, Terminal};
use anstyle::Style;
use std::fmt::Write;
use unicode_width::UnicodeWidthStr;

#[derive(Clone, Copy, PartialEq)]
pub enum Align {
    Left,
    Right,
}

pub struct Table {
    alignments: Vec<Align>,
    /// The first row is the header.
    rows: Vec<(Style, Vec<String>)>,
}

impl Table {
    pub fn new<'a>(columns: impl IntoIterator<Item = (&'a str, Align)>) -> Table {
        let (names, alignments): (Vec<String>, _) = columns
            .into_iter()
            .map(|(name, align)| (name.to_owned(), align))
            .unzip();
        Table {
            alignments,
            rows: vec![(BOLD, names)],
        }
    }

    /// `cells` is already escaped, and may be shorter than the header.
    pub fn add_row(&mut self, cells: impl Into<Vec<String>>) {
        self.add_styled_row(PLAIN, cells);
    }

    pub fn add_styled_row(&mut self, style: Style, cells: impl Into<Vec<String>>) {
        self.rows.push((style, cells.into()));
    }

    /// Empty if there are no rows below the header.
    pub fn format(&self, terminal: &Terminal) -> String {
        let mut widths = vec![0; self.alignments.len()];
        for (_, cells) in &self.rows {
            widths
                .iter_mut()
                .zip(cells)
                .for_each(|(width, cell)| *width = cell.width().max(*width));
        }
        let mut text = String::new();
        for (style, cells) in self.rows.iter().filter(|_| self.rows.len() > 1) {
            let mut line = String::new();
            for ((cell, width), align) in cells.iter().zip(&widths).zip(&self.alignments) {
                let padding = " ".repeat(width - cell.width());
                line.extend(if *align == Align::Left {
                    [cell.as_str(), &padding, "  "]
                } else {
                    [padding.as_str(), cell, "  "]
                });
            }
            let _ = writeln!(text, "{}", terminal.paint(*style, line.trim_end()));
        }
        text
    }
}
