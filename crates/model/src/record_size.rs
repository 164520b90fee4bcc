//! The memory of a record, by which messages and whole results are limited.

use crate::record::{Line, Record, Span};

impl Line {
    /// An estimate in bytes.
    pub fn measure_size(&self) -> usize {
        let values = self.columns.values().flatten();
        let other_ids = self.ids.as_ref().map_or(&[][..], |ids| &ids.others);
        size_of::<Line>()
            + self.content.get_size_bytes()
            + measure_texts(values)
            + measure_texts(self.parts.iter().map(|part| &part.path))
            + size_of_val(other_ids)
    }
}

impl Record {
    /// An estimate in bytes, of the parts that grow with the logs.
    pub fn measure_size(&self) -> usize {
        size_of::<Record>()
            + match self {
                Record::Line(line) => line.measure_size(),
                Record::Trace(trace) => {
                    trace.spans.len() * size_of::<Span>()
                        + trace.events.iter().map(Line::measure_size).sum::<usize>()
                }
                Record::Row(row) => measure_texts(row.group.iter().flatten()),
                Record::Template(row) => {
                    row.template.len() + row.example.as_ref().map_or(0, Line::measure_size)
                }
                Record::Difference(row) => measure_texts([&row.field, &row.value, &row.filter]),
                Record::Query(query) => query.text.len(),
                Record::Edge(_) | Record::Node(_) | Record::Progress(_) | Record::Summary(_) => 0,
            }
    }
}

fn measure_texts<'a>(texts: impl IntoIterator<Item = &'a String>) -> usize {
    let sizes = texts
        .into_iter()
        .map(|text| size_of::<String>() + text.len());
    sizes.sum()
}
