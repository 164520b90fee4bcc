//! Revisions in a terminal: the first one with results at once, a live footer, and at the end what has changed.

use super::Renderer;
use crate::output::causes::CauseRows;
use crate::output::changes::{Change, PrintedResults, ResultKey};
use crate::output::rows::has_shares;
use crate::output::style::{BOLD, WARNING, escape_text, format_quantity};
use crate::output::{folding, footer, timeline};
use insitu_model::aggregate::Row;
use insitu_model::record::{Record, Summary};
use insitu_model::request::Operation;
use std::io::{self, Write};

#[derive(Default)]
pub(super) struct RevisionState {
    printed: PrintedResults,
    /// The count of the revision on the screen, once there is one.
    printed_count: Option<u64>,
    /// The records of the latest revision after that one.
    later_records: Vec<Record>,
    /// The table of an analysis that is on the screen.
    printed_table: String,
    pub live_footer: Option<String>,
}

impl RevisionState {
    /// Returns `record` if it is to be rendered now. The results after the printed revision wait for the final summary.
    pub fn admit_record(&mut self, record: Record) -> Option<Record> {
        match (&record, self.printed_count) {
            (Record::Progress(_) | Record::Summary(_), _) => {}
            (_, None) => self.printed.add_record(&record),
            (_, Some(_)) => {
                self.later_records.push(record);
                return None;
            }
        }
        Some(record)
    }
}

impl Renderer {
    /// `record` has passed [`RevisionState::admit_record`].
    pub(super) fn render_revised_record(
        &mut self,
        record: Record,
        state: &mut RevisionState,
    ) -> io::Result<()> {
        match (record, state.printed_count) {
            (Record::Progress(progress), _) => self.render_progress(&progress),
            (Record::Summary(summary), _) if self.request.options.analysis.is_some() => {
                self.render_analysis(state, &summary)?;
            }
            (Record::Summary(summary), None) if summary.is_final => {
                state.live_footer = None;
                self.render_summary(summary)?;
            }
            (Record::Summary(summary), Some(printed_count)) if summary.is_final => {
                state.live_footer = None;
                self.render_changes(state, printed_count, &summary)?;
                self.render_footer(&summary);
            }
            (Record::Summary(summary), printed_count) => {
                if printed_count.is_none() && summary.count.total > 0 {
                    self.render_tables(&summary)?;
                    state.printed_count = Some(summary.count.total);
                } else if printed_count.is_none() {
                    state.printed = PrintedResults::default();
                }
                self.rows.clear();
                state.later_records.clear();
                let footer = footer::describe_revision(&self.error_terminal, &summary);
                state.live_footer = self.error_terminal.width.and(Some(footer));
            }
            (record, _) => self.render_record(record)?,
        }
        Ok(())
    }

    /// Prints the first table that has rows, and the final one whole if it differs, since any row's rank may change.
    fn render_analysis(&mut self, state: &mut RevisionState, summary: &Summary) -> io::Result<()> {
        let table = self.format_tables(summary);
        self.cause_rows = CauseRows::default();
        if table != state.printed_table && (summary.is_final || state.printed_table.is_empty()) {
            if !state.printed_table.is_empty() {
                self.write_heading(if table.is_empty() {
                    "the final result has no rows"
                } else {
                    "final rows:"
                })?;
            }
            self.chunk.stdout.extend(table.bytes());
            state.printed_table = table;
        }
        state.live_footer = None;
        if summary.is_final {
            self.render_footer(summary);
        } else if self.error_terminal.width.is_some() {
            state.live_footer = Some(footer::describe_revision(&self.error_terminal, summary));
        }
        Ok(())
    }

    fn render_changes(
        &mut self,
        state: &mut RevisionState,
        printed_count: u64,
        summary: &Summary,
    ) -> io::Result<()> {
        let records = std::mem::take(&mut state.later_records);
        let changes =
            state
                .printed
                .find_changes(records, summary, self.request.options.is_reversed);
        if !changes.new_records.is_empty() {
            self.write_heading("new results:")?;
            for record in changes.new_records {
                self.render_record(record)?;
            }
            self.render_context()?;
        }
        if !changes.extended_traces.is_empty() {
            self.write_heading(if self.is_list {
                "changed results:"
            } else {
                "added to the timelines above:"
            })?;
        }
        for (mut trace, added) in changes.extended_traces {
            if self.is_list {
                self.render_record(Record::Trace(trace))?;
                continue;
            }
            trace.events.retain(|line| added.contains(&line.key));
            let max_rows = self.max_timeline_rows.and(Some(folding::MAX_LISTED_ROWS));
            let parser = &mut self.line_writer.parser;
            timeline::write_timeline(
                &mut self.chunk.stdout,
                &self.terminal,
                parser,
                &trace,
                max_rows,
            )?;
        }
        for group in changes
            .printed_results
            .chunk_by(|left, right| left.0 == right.0)
        {
            self.write_changed_results(group)?;
        }
        if printed_count != summary.count.total
            || !are_rows_equal(&state.printed.rows, &changes.rows)
        {
            self.render_changed_rows(&state.printed.rows, printed_count, changes.rows, summary)?;
        }
        Ok(())
    }

    fn write_heading(&mut self, text: &str) -> io::Result<()> {
        writeln!(self.chunk.stdout, "{}", self.terminal.paint(BOLD, text))
    }

    /// All of `results` have the same change.
    fn write_changed_results(&mut self, results: &[(Change, ResultKey)]) -> io::Result<()> {
        let count = format_quantity(results.len(), "result");
        let label = match results[0].0 {
            Change::Displaced => {
                return self.write_heading(&match self.request.options.is_reversed {
                    true => format!("older results have displaced the newest {count} above"),
                    false => format!("newer results have displaced the oldest {count} above"),
                });
            }
            Change::NowCertain => {
                return self
                    .write_heading(&format!("{count} above turned from possible to certain"));
            }
            Change::NoLongerMatches => "no longer matches",
            Change::NoLongerCovered => "no longer covered",
            Change::NowPossible => "now only possible",
        };
        for (_, key) in results {
            let name = match key {
                ResultKey::Trace(id) => format!("trace {id}"),
                ResultKey::Line(key) => {
                    format!("{} on {}", self.terminal.format_time(key.time, 3), key.node)
                }
            };
            writeln!(
                self.chunk.stdout,
                "{}: {}",
                self.terminal.paint(WARNING, label),
                escape_text(&name)
            )?;
        }
        Ok(())
    }

    /// A chart is drawn again whole, and a table with only its changed rows.
    fn render_changed_rows(
        &mut self,
        printed: &[Row],
        printed_count: u64,
        mut rows: Vec<Row>,
        summary: &Summary,
    ) -> io::Result<()> {
        let aggregate = self.request.operation.get_aggregate();
        let is_count_only = match self.request.operation {
            Operation::Stats { .. } => self.request.options.limit == Some(0),
            _ => aggregate.is_none(),
        };
        if aggregate.is_some_and(|spec| spec.step.is_some()) {
            if rows.is_empty() && !printed.is_empty() {
                self.write_heading("the final result has no rows")?;
            }
        } else {
            let groups = foldhash::HashSet::from_iter(rows.iter().map(|row| &row.group));
            for row in printed.iter().filter(|row| !groups.contains(&row.group)) {
                let values = Vec::from_iter(
                    row.group
                        .iter()
                        .map(|value| value.as_deref().unwrap_or("(absent)")),
                );
                let label = self.terminal.paint(WARNING, "no longer listed");
                writeln!(
                    self.chunk.stdout,
                    "{label}: {}",
                    escape_text(&values.join(" "))
                )?;
            }
            let printed = foldhash::HashMap::from_iter(printed.iter().map(|row| (&row.group, row)));
            let have_shares_changed =
                printed_count != summary.count.total && aggregate.is_some_and(has_shares);
            rows.retain(|row| {
                have_shares_changed
                    || !printed
                        .get(&row.group)
                        .is_some_and(|printed| is_row_equal(printed, row))
            });
        }
        if !rows.is_empty() {
            self.write_heading("changed rows:")?;
        }
        if !rows.is_empty() || is_count_only {
            self.rows = rows;
            self.render_tables(summary)?;
        }
        Ok(())
    }
}

/// Whether only the mark of a gap differs.
fn is_row_equal(left: &Row, right: &Row) -> bool {
    let get_figures = |row: &Row| {
        (
            row.time,
            row.count,
            row.value,
            row.distinct,
            row.share_count,
        )
    };
    left.group == right.group && get_figures(left) == get_figures(right)
}

fn are_rows_equal(left: &[Row], right: &[Row]) -> bool {
    left.len() == right.len()
        && left
            .iter()
            .zip(right)
            .all(|(left, right)| is_row_equal(left, right))
}
